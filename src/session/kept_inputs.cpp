#include "session/kept_inputs.h"

#include <algorithm>

namespace tw {
namespace {

using Offers = std::vector<Referee::Offer>;

/// Of the two copies that a client sends, the direct one is the better way back.
constexpr Duration kDirectPreferred = 50ms;
/// Room for a client's open inputs, beside as many from its last message that was believed.
constexpr std::size_t kUnprovenMax = std::size_t{2} * kOpenInputsMax;

auto place_of(auto& inputs, InputSeq seq) {
  return std::ranges::lower_bound(inputs, seq, {}, &Referee::Offer::seq);
}

const Referee::Offer* find_in(const Offers& inputs, TicketNumber ticket, ConnectionId connection,
                              InputSeq seq) {
  for (auto each = place_of(inputs, seq); each != inputs.end() && each->seq == seq; ++each) {
    if (each->ticket == ticket && each->connection == connection) return &*each;
  }
  return nullptr;
}

/// The first copy is the one that arrived.
void add(Offers& inputs, const Referee::Offer& offer) {
  if (find_in(inputs, offer.ticket, offer.connection, offer.seq) == nullptr)
    inputs.insert(place_of(inputs, offer.seq), offer);
}

}  // namespace

KeptInputs::Player& KeptInputs::of(PlayerIndex player) {
  if (player >= players_.size()) players_.resize(player + 1U);
  return players_[player];
}

void KeptInputs::keep(const Origin& from, const up::Inputs& message) {
  if (from.player >= TW_PLAYERS_MAX) return;
  Player& kept = of(from.player);
  const bool is_old =
      std::tie(from.ticket, message.first_open) < std::tie(kept.origin.ticket, kept.acks.first_open);
  // A revoked ticket may get here before its successor has a link.
  const auto drop = [&](const auto& is_outdated) {
    std::erase_if(kept.inputs, [&](const Referee::Offer& offer) {
      return offer.ticket <= from.ticket && is_outdated(offer);
    });
  };
  if (from.connection != kept.origin.connection || from.ticket != kept.origin.ticket) {
    if (is_old) return;
    drop([&](const Referee::Offer& offer) {
      return offer.connection != from.connection || offer.ticket != from.ticket;
    });
    kept.origin = from;
  }
  if (!is_old) {
    drop([&](const Referee::Offer& offer) { return offer.seq < message.first_open; });
    if (from.path.direct() || !kept.origin.path.direct() ||
        from.arrival > kept.origin.arrival + kDirectPreferred)
      kept.origin = from;
    kept.acks = message;
    kept.acks.run = {};
  }
  for_each_input(message, [&](InputSeq seq, const Input& input) {
    if (seq >= kept.acks.first_open)
      add(kept.inputs, {from.player, from.ticket, from.connection, seq, input, from.arrival});
    return true;
  });
}

void KeptInputs::keep_run(const Origin& from, const up::Inputs& message) {
  if (from.player >= TW_PLAYERS_MAX) return;
  Offers& inputs = of(from.player).inputs;
  const auto newness = [](const Referee::Offer& offer) { return std::pair{offer.ticket, offer.seq}; };
  for_each_input(message, [&](InputSeq seq, const Input& input) {
    add(inputs, {from.player, from.ticket, from.connection, seq, input, from.arrival});
    if (inputs.size() > kUnprovenMax) inputs.erase(std::ranges::min_element(inputs, {}, newness));
    return true;
  });
}

void KeptInputs::keep(std::span<const Referee::Offer> uncommitted) {
  for (const Referee::Offer& offer : uncommitted) {
    Player& kept = of(offer.player);
    if (offer.ticket > kept.origin.ticket) kept = {.origin = {.ticket = offer.ticket}};
    add(kept.inputs, offer);
  }
}

bool KeptInputs::forget_before(PlayerIndex player, InputSeq first_open) {
  Player& kept = of(player);
  kept.inputs.erase(kept.inputs.begin(), place_of(kept.inputs, first_open));
  if (kept.inputs.empty()) kept = {};
  return !kept.inputs.empty();
}

const Referee::Offer* KeptInputs::find(const Origin& sender, InputSeq seq) const {
  if (sender.player >= players_.size()) return nullptr;
  return find_in(players_[sender.player].inputs, sender.ticket, sender.connection, seq);
}

Offers KeptInputs::all() const {
  Offers all;
  for (const Player& kept : players_) all.insert(all.end(), kept.inputs.begin(), kept.inputs.end());
  return all;
}

}  // namespace tw
