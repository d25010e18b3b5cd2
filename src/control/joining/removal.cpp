#include "control/joining/removal.h"

#include <fmt/format.h>

namespace tw::control {
namespace {

constexpr int kListingChecksAtOnce = 3;
/// Or a relay that once ran with an older file would have its way after it had stopped.
constexpr Duration kUnlistedLife = 5s;

}  // namespace

void Removal::on(Question question, const joining::Unlisted& unlisted) {
  if (question != context_.run || unlisted.by == context_.self || unlisted.clock_us < 0 ||
      unlisted.clock_us > to_us(context_.now.time_since_epoch())) {
    return;
  }
  Instant& asked_at = unlisted_at_.try_emplace(unlisted.by, kLongAgo).first->second;
  asked_at = std::max(asked_at, Instant(std::chrono::microseconds(unlisted.clock_us)));
  review();
}

void Removal::ask() {
  review();
  const MeshView& view = *watch_.view();
  const std::span<const Relay> listed = view.mesh->listed();
  const joining::ListingCheck check{context_.self, view.me().trunk_address,
                                    to_us(context_.now.time_since_epoch())};
  int asked = 0;
  for (std::size_t step = 0; step < listed.size() && asked < kListingChecksAtOnce; ++step) {
    const Relay& relay = listed[turn_++ % listed.size()];
    const bool silent = context_.listing_in_doubt ? !view.of(relay).up : watch_.is_lost(relay.id);
    if (relay.entry || !silent || relay.trunk_address.is_wildcard()) continue;
    context_.post(relay.trunk_address, check, context_.run);
    ++asked;
  }
}

void Removal::review() {
  std::erase_if(unlisted_at_, [&](const auto& word) {
    return !holds_results(*context_.mesh, word.first) || watch_.alive_at(word.first) >= word.second ||
           context_.now > word.second + kUnlistedLife;
  });
  const MeshView& view = *watch_.view();
  const auto lists_us = [&](const Relay& relay) {
    return relay.id != context_.self && !relay.entry && view.of(relay).up;
  };
  // A roster settles only once all of it have had it, so a file that lacks us is then a later one. Otherwise
  // it may be from before we were added, and counts only while nobody has us.
  all_had_us_ |= context_.custody.is_in_every_roster();
  const bool removed =
      !unlisted_at_.empty() && (all_had_us_ || std::ranges::none_of(view.mesh->listed(), lists_us));
  if (std::exchange(context_.removed, removed) == removed) return;
  if (!removed) return context_.host.log(ControlHost::Severity::kInfo, "listed_again");
  context_.host.log(
      ControlHost::Severity::kWarning,
      fmt::format("not_listed by={} advice=\"stop this relay, or reload the others with a file that has it\"",
                  context_.name_of(unlisted_at_.begin()->first)));
}

}  // namespace tw::control
