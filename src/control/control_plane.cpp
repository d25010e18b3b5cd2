#include "control/control_plane.h"

#include <fmt/format.h>

#include "control/parts.h"

namespace tw {

using namespace control;

namespace {

/// With status 0.
std::set<RelayId> drained_in(const MeshView& view) {
  std::set<RelayId> drained;
  for (const Relay& relay : view.mesh->listed()) {
    if (view.of(relay).drain_end == DrainEnd::kDone) drained.insert(relay.id);
  }
  return drained;
}

}  // namespace

ControlPlane::ControlPlane(const Settings& settings, const std::shared_ptr<const Mesh>& mesh, GameList games,
                           ControlHost& host, Instant now)
    : parts_(std::make_unique<Parts>(settings, mesh, std::move(games), host, now)) {}

ControlPlane::~ControlPlane() = default;

Parts& ControlPlane::at(Instant now) {
  if (now > parts_->context.now) parts_->directory.note_gap(now - std::exchange(parts_->context.now, now));
  return *parts_;
}

std::shared_ptr<const MeshView> ControlPlane::view() const {
  return parts_->watch.view();
}

void ControlPlane::receive(ByteSpan datagram, Instant arrival, Instant now, const Address& from) {
  Parts& parts = at(now);
  if (joining::is_envelope(datagram)) return parts.directory.receive(datagram, from);
  const std::optional<Trunks::Delivery> delivery = parts.context.trunks.receive(datagram, arrival);
  if (delivery && delivery->is_greeting && delivery->from.port != kControlPort) return;
  if (!delivery || delivery->from.port != kControlPort) {
    parts.foreign_versions.examine(datagram);
    parts.watch.strangers.examine(datagram);
    ++parts.context.counters.bad_datagrams;
    return;
  }
  if (delivery->stale_run && delivery->messages.empty()) parts.context.trunks.greet(*delivery);
  for (const ByteView bytes : delivery->messages) {
    std::optional<Message> message = message_in(bytes);
    if (!bytes.empty() && bytes[0] != kMessageVersion)
      parts.foreign_versions.note_messages(delivery->from.relay, bytes[0]);
    // These two begin every acquaintance, and the watch trusts neither until it has seen that it is fresh.
    const bool introduces =
        message && (std::holds_alternative<Probe>(*message) || std::holds_alternative<Echo>(*message));
    if (message && (!delivery->stale_run || introduces)) {
      parts.deliver(delivery->from.relay, *message, arrival);
    } else {
      ++parts.context.counters.bad_datagrams;
      if (delivery->stale_run) parts.context.trunks.greet(*delivery);
    }
  }
}

void ControlPlane::hear(PortIndex shard, Report report, Instant now) {
  at(now).hear(shard, report);
}

void ControlPlane::stored(store::Outcome outcome, Instant now) {
  Parts& parts = at(now);
  if (outcome.damaged) parts.damaged();
  parts.context.finish(std::move(outcome));
}

void ControlPlane::task_done(recording::TaskDone task_done, Instant now) {
  at(now).recorder.keeper.task_done(std::move(task_done));
}

void ControlPlane::loaded(const LoadedGame& outcome, Instant now) {
  Parts& parts = at(now);
  if (std::optional<GameList> games = parts.builds.loaded(outcome))
    parts.reload(parts.context.mesh, *std::move(games));
}

void ControlPlane::ask(RequestId id, Request request, Instant now) {
  at(now).ask(id, request);
}

Instant ControlPlane::run(Instant now) {
  return at(now).run();
}

std::optional<std::string> ControlPlane::loss_under(const Mesh& mesh) const {
  const Custody& custody = parts_->context.custody;
  std::optional<std::string> loss = custody.objection_to(mesh);
  return loss ? loss : custody.objection_for_old_marks(mesh, drained_in(*view()));
}

std::optional<Refusal> ControlPlane::objection_to(const Mesh& mesh, Instant now, bool given_up) {
  const Relay& before = parts_->context.me();
  const Relay* const after = mesh.find(before.id);
  if (after == nullptr)
    return Refusal{fmt::format("relay \"{}\" is not in the new mesh file: drain it instead", before.name)};
  if (after->threads != before.threads) {
    return Refusal{fmt::format("relay \"{}\" runs {} threads, and needs a restart to run {}", before.name,
                               before.threads, after->threads)};
  }
  if (auto why = parts_->format_line.objection_to(mesh)) return Refusal{*std::move(why)};
  if (auto why = parts_->directory.rotation().objection_to(mesh, *parts_->context.mesh, now);
      why && !given_up)
    return Refusal{*std::move(why)};
  std::optional<Refusal> refusal = at(now).check_retention(mesh, given_up);
  const std::optional<std::string> loss = loss_under(mesh);
  // One deletion of `layout` overrules both, so the operator must hear of both.
  if (loss && !given_up)
    return Refusal{refusal ? fmt::format("{}. Also, {}", refusal->why, *loss) : *loss, true};
  return refusal;
}

std::optional<Lineage> ControlPlane::record_for(const Mesh& mesh) const {
  return parts_->context.custody.record_for(mesh, parts_->context.mesh->retention_s);
}

std::optional<Refusal> ControlPlane::reload(std::shared_ptr<const Mesh> mesh, GameList games, Instant now,
                                            bool given_up) {
  if (std::optional<Refusal> refusal = objection_to(*mesh, now, given_up)) return refusal;
  if (given_up && loss_under(*mesh)) parts_->context.custody.give_up_for(*mesh);
  parts_->note_file_taken(*mesh);
  at(now).reload(std::move(mesh), std::move(games));
  return std::nullopt;
}

void ControlPlane::use_addresses(std::shared_ptr<const Mesh> mesh, GameList games, Instant now) {
  at(now).reload(std::move(mesh), std::move(games));
}

void ControlPlane::set_cores(double cores) {
  parts_->set_cores(cores);
}

void ControlPlane::set_memory(const Memory& memory) {
  parts_->set_memory(memory);
}

void ControlPlane::set_join_addresses(std::vector<Address> addresses) {
  parts_->directory.set_join_addresses(std::move(addresses));
}

void ControlPlane::take_secret(const Secret& secret) {
  parts_->directory.take_secret(secret);
}

void ControlPlane::drain(Instant now) {
  at(now).drain();
}

bool ControlPlane::drained() const {
  return parts_->drained;
}

bool ControlPlane::ready() const {
  return parts_->ready;
}

}  // namespace tw
