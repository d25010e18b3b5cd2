#include "control/peers/detours.h"

namespace tw::control {
namespace {

/// Questions are repeated at least this often, until they are answered.
constexpr Duration kWayBackLife = 3s;
/// One that waited through a pause of ours is dropped: a home's word that it holds a result must be fresh.
constexpr Duration kHeldMax = 300ms;

template <class... Kinds>
bool is_one_of(const Message& message) {
  return (std::holds_alternative<Kinds>(message) || ...);
}

bool is_question(const Message& message) {
  return is_one_of<Announce, Keep, recording::Piece, Settled, Ask, Visit, Deliver>(message);
}

bool is_answer(const Message& message) {
  return is_one_of<Noted, Kept, Tell, Vouch, Visited, report::Obeyed>(message);
}

}  // namespace

const Relay* Detours::draw_courier(RelayId to) {
  const std::vector<Relay>& relays = watch_.view()->mesh->relays;
  const std::size_t first = context_.random() % relays.size();
  for (std::size_t step = 0; step < relays.size(); ++step) {
    const Relay& relay = relays[(first + step) % relays.size()];
    const RelayCondition& condition = watch_.view()->of(relay);
    if (relay.id != to && relay.id != context_.self && condition.up) return &relay;
  }
  return nullptr;
}

void Detours::ask(RelayId to, const Message& message, bool also_round) {
  context_.send(to, message);
  if (!also_round || to == context_.self) return;
  if (const Relay* const courier = draw_courier(to))
    context_.send(courier->id, Detour{context_.self, to, encode(message)});
}

void Detours::ask_seat(RelayId to, std::span<const RelayId> seats, const Message& message, bool also_round) {
  ask(to, message, also_round);
  if (!watch_.is_lost(to)) return;
  const auto fellow = std::ranges::find_if(
      seats, [&](RelayId seat) { return seat != context_.self && !watch_.is_lost(seat); });
  if (fellow != seats.end()) context_.send(*fellow, Detour{context_.self, to, encode(message)});
}

void Detours::answer(RelayId to, const Message& message) {
  context_.send(to, message);
  const auto way = ways_back_.find(to);
  if (way != ways_back_.end() && context_.now < way->second.until)
    context_.send(way->second.courier, Detour{context_.self, to, encode(message)});
}

std::optional<Message> Detours::on(RelayId sender, const Detour& detour, Instant arrival) {
  if (context_.now >= arrival + kHeldMax) return std::nullopt;
  if (detour.to != context_.self) {
    if (detour.from == sender) context_.send(detour.to, detour);
    return std::nullopt;
  }
  if (detour.from == context_.self) return std::nullopt;
  std::optional<Message> message = decode<Message>(detour.message);
  if (!message || !(is_question(*message) || is_answer(*message))) return std::nullopt;
  // The courier lists it, and our file may be the older. But it may have been removed, so it gets nothing
  // kept.
  if (context_.mesh->find(detour.from) == nullptr && !is_one_of<Visit, Deliver>(*message))
    return std::nullopt;
  if (!is_question(*message)) return message;
  if (ways_back_.insert_or_assign(detour.from, WayBack{sender, context_.now + kWayBackLife}).second)
    std::erase_if(ways_back_, [&](const auto& entry) { return entry.second.until <= context_.now; });
  return message;
}

}  // namespace tw::control
