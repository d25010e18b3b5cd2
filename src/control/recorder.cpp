#include "control/recorder.h"

namespace tw::control {
namespace {

/// Enough to give up on one home and be answered by the next. The other seats have the same records.
constexpr Duration kExitWaitMax = 3s;

}  // namespace

void Recorder::on(RelayId from, recording::Message message) {
  if (auto* const task = std::get_if<recording::Task>(&message.body))
    return keeper.on(from, std::move(*task));
  if (const auto* const lost = std::get_if<recording::Lost>(&message.body)) return mender.on(from, *lost);
  std::visit(Overloaded{[&](recording::Offered& offered) { outbox.on(from, offered); },
                        [&](recording::Holdings& holdings) {
                          mender.on(from, holdings);
                          searches.on(from, std::move(holdings));
                        },
                        [&](recording::Pulled& pulled) {
                          reads.on(from, pulled);
                          mender.on(std::move(pulled));
                        },
                        [&](recording::Listed& listed) { mender.on(listed); }},
             std::get<recording::Answer>(message.body));
}

void Recorder::beat() {
  if (context_.draining) {
    outbox.hurry();
    mender.hand_over();
  }
  outbox.beat();
  keeper.beat();
  mender.beat();
  searches.beat();
  reads.beat();
}

bool Recorder::may_exit(Instant emptied_at) const {
  return mender.has_handed_over() && (outbox.empty() || context_.now >= emptied_at + kExitWaitMax);
}

bool Recorder::is_lost(RelayId relay) const {
  return watch_.is_lost(relay);
}

bool Recorder::stays(RelayId relay) const {
  if (relay == context_.self) return !context_.draining;
  const MeshView& view = *watch_.view();
  return !watch_.is_lost(relay) && !view.of(*view.mesh->find(relay)).draining;
}

void Recorder::reply(std::uint64_t request, recording::Reply reply) {
  std::visit([&](auto& kind) { context_.host.reply(request, std::move(kind)); }, reply);
}

}  // namespace tw::control
