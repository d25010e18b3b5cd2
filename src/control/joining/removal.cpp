#include "control/joining/removal.h"

#include <fmt/format.h>

namespace tw::control {
namespace {

constexpr int kListingChecksAtOnce = 3;
/// Or a relay that once ran with an older file would have its way after it had stopped.
constexpr Duration kUnlistedLife = 5s;
/// Relays of two sites are removed by two edits, so the first of them has hung for longer than this.
constexpr Duration kHangMin = 1s;
/// As long as a start gives each relay to answer.
constexpr Duration kDoubtAfterHang = 650ms;

}  // namespace

void Removal::on(Question question, const joining::Unlisted& unlisted) {
  if (question != context_.run || unlisted.by == context_.self || unlisted.clock_us < 0 ||
      unlisted.clock_us > to_us(context_.now.time_since_epoch())) {
    return;
  }
  const Instant asked_at{std::chrono::microseconds(unlisted.clock_us)};
  if (Denial& last = denials_[unlisted.by]; asked_at >= last.asked_at) last = {asked_at, unlisted};
  review();
}

joining::Unlisted Removal::denial_of(const joining::ListingCheck& check) const {
  joining::Unlisted word{.by = context_.self, .clock_us = check.clock_us, .unanimous = true};
  for (const Relay& relay : context_.mesh->listed()) {
    if (relay.entry || relay.id == context_.self) continue;
    if (watch_.shares_layout(relay.id) && watch_.alive_at(relay.id) >= woke_at_) {
      ++word.backers;
    } else {
      word.unanimous = false;
    }
  }
  word.unanimous &= word.backers > 1;
  return word;
}

void Removal::note_gap(Duration gap) {
  if (gap < kHangMin || is_joined(context_.self)) return;
  context_.listing_in_doubt = true;
  woke_at_ = context_.now;
  doubt_left_ = kDoubtAfterHang;
}

bool Removal::is_silent(const Relay& relay) const {
  if (relay.entry || relay.id == context_.self) return false;
  if (!context_.listing_in_doubt) return watch_.is_lost(relay.id);
  return !watch_.view()->of(relay).up || watch_.alive_at(relay.id) < woke_at_;
}

void Removal::log_going_back() {
  if (std::exchange(going_back_, context_.custody.is_going_back()) == context_.custody.is_going_back())
    return;
  if (!going_back_) return context_.host.log(ControlHost::Severity::kInfo, "gone_back");
  context_.host.log(
      ControlHost::Severity::kWarning,
      "going_back advice=\"the mesh file lists a relay that was removed, so this one saves nothing "
      "until most sites of its last file run it too. If they cannot, give that relay a new id\"");
}

void Removal::beat() {
  log_going_back();
  if (!context_.listing_in_doubt) return;
  const auto silent = [&](const Relay& relay) { return is_silent(relay); };
  if (doubt_left_ > 0s && std::ranges::any_of(watch_.view()->mesh->listed(), silent)) {
    doubt_left_ -= kBeat;
    return ask();
  }
  context_.listing_in_doubt = !watch_.has_tried_everyone();
  review();
}

void Removal::ask() {
  review();
  const MeshView& view = *watch_.view();
  const std::span<const Relay> listed = view.mesh->listed();
  const joining::ListingCheck check{context_.self, view.me().trunk_address,
                                    to_us(context_.now.time_since_epoch()), context_.mesh->readable};
  int asked = 0;
  for (std::size_t step = 0; step < listed.size() && asked < kListingChecksAtOnce; ++step) {
    const Relay& relay = listed[turn_++ % listed.size()];
    if (!is_silent(relay) || relay.trunk_address.is_wildcard()) continue;
    context_.post(relay.trunk_address, check, context_.run);
    ++asked;
  }
}

void Removal::review() {
  std::erase_if(denials_, [&](const auto& entry) {
    const auto& [by, denial] = entry;
    return !holds_results(*context_.mesh, by) || watch_.alive_at(by) >= denial.asked_at ||
           context_.now > denial.asked_at + kUnlistedLife;
  });
  const MeshView& view = *watch_.view();
  const auto backers = 1 + std::ranges::count_if(view.mesh->listed(), [&](const Relay& relay) {
                         return relay.id != context_.self && !relay.entry && view.of(relay).up &&
                                watch_.alive_at(relay.id) >= woke_at_;
                       });
  const auto prevails = [&](const auto& entry) {
    return entry.second.word.unanimous || entry.second.word.backers >= backers;
  };
  // Until a roster with us has settled, we are still being added, unless nobody has us.
  all_had_us_ |= context_.custody.is_in_every_roster();
  const bool has_heard_both_sides = context_.removed || !context_.listing_in_doubt;
  const bool removed =
      has_heard_both_sides && (all_had_us_ || backers == 1) && std::ranges::any_of(denials_, prevails);
  if (std::exchange(context_.removed, removed) == removed) return;
  if (!removed) return context_.host.log(ControlHost::Severity::kInfo, "listed_again");
  context_.host.log(
      ControlHost::Severity::kWarning,
      fmt::format("not_listed by={} advice=\"stop this relay, or reload the others with a file that has it\"",
                  context_.name_of(std::ranges::find_if(denials_, prevails)->first)));
}

}  // namespace tw::control
