#include "control/peers/strangers.h"

#include <fmt/format.h>

namespace tw::control {
namespace {

constexpr std::size_t kHomesOfAMatchMin = 2;

}  // namespace

void Strangers::examine(ByteSpan datagram) {
  const std::optional<Trunks::Delivery> delivery = context_.trunks.overhear(datagram);
  if (!delivery || delivery->from.port != kControlPort) return;
  for (const ByteView bytes : delivery->messages) {
    const std::optional<Message> message = message_in(bytes);
    const auto* const probe = message ? std::get_if<Probe>(&*message) : nullptr;
    if (probe == nullptr || !probe->beacon.standing.newcomer) continue;
    Instant& heard_at = heard_at_.try_emplace(delivery->from.relay, kLongAgo).first->second;
    if (context_.now < std::exchange(heard_at, context_.now) + kRefusedPeerLife) continue;
    context_.host.log(ControlHost::Severity::kWarning,
                      fmt::format("unknown_relay id={} advice=\"reload with the mesh file that has it\"",
                                  static_cast<unsigned>(delivery->from.relay)));
  }
}

bool Strangers::may_have_matches() const {
  const auto count = static_cast<std::size_t>(std::ranges::count_if(heard_at_, [&](const auto& entry) {
    return context_.now < entry.second + kRefusedPeerLife && context_.mesh->find(entry.first) == nullptr;
  }));
  return count >= kHomesOfAMatchMin && context_.custody.may_be_overlooked_by(count);
}

}  // namespace tw::control
