#include "control/results/player_searches.h"

#include "control/results/closure.h"

namespace tw::control {
namespace {

/// A search that follows another within this is a repeat.
constexpr Duration kSearchRemembered = 2s;

std::optional<down::Closed> closure_in(const Reply& reply) {
  using Why = down::Closed::Why;
  if (const auto* const saved = std::get_if<reply::Saved>(&reply)) return closure_of(saved->result);
  if (std::holds_alternative<reply::PresumedLost>(reply)) return down::Closed{Why::kPresumedLost};
  if (std::holds_alternative<reply::NoSuchMatch>(reply) || std::holds_alternative<reply::Expired>(reply))
    return down::Closed{Why::kNoSuchMatch};
  return std::nullopt;
}

}  // namespace

void PlayerSearches::start(const MatchId& match, PortIndex shard) {
  if (sought_at_.size() >= kOpenMax && !sought_at_.contains(match)) return;
  const bool first = sought_at_.insert_or_assign(match, context_.now).second;
  const bool under_way = open_.contains(match);
  if (!under_way && !first && !inquiries_.may_repeat()) return;
  open_[match].insert(shard);
  if (under_way) return;
  inquiries_.open({Inquiries::Purpose::kLocate, match, context_.now,
                   [this, match](const Inquiries::Finding& found) { conclude(match, found); }});
}

void PlayerSearches::conclude(const MatchId& match, const Inquiries::Finding& found) {
  const auto search = open_.extract(match);
  const auto tell = [&](const Order& answer) {
    for (const PortIndex shard : search.mapped()) context_.host.order(shard, answer);
  };
  if (const auto* const live = std::get_if<reply::Live>(&found.reply)) {
    tell(order::Sighting{match, live->details.whereabouts});
  } else if (std::optional<down::Closed> closed = closure_in(found.reply)) {
    tell(order::Sighting{match, std::move(*closed), found.lingering});
  }
}

void PlayerSearches::beat() {
  if (context_.now < swept_at_ + kSearchRemembered) return;
  std::erase_if(sought_at_, [&](const auto& entry) { return entry.second < swept_at_; });
  swept_at_ = context_.now;
}

}  // namespace tw::control
