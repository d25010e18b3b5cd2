#include "control/repair/archive.h"

#include "control/repair/repair.h"

namespace tw::control {
namespace {

/// An answer fits a few datagrams.
constexpr std::size_t kListedIdsMax = 256;
constexpr std::size_t kFetchedBytesMax = 8 * 1024;
/// A page ends with the slot in which it has this many.
constexpr std::size_t kPageBirths = 64;
/// Fits a message, and is many times a slot's share of all that a home tracks.
constexpr std::size_t kSlotBirthsMax = 2048;

std::uint16_t offset_in(const Survey& survey, Slot slot) {
  return static_cast<std::uint16_t>((slot + kSlotCount - survey.first) % kSlotCount);
}

/// Under another mesh file we might yet take a result that this home will think it has seen the last of.
bool may_answer(const Context& context, const Survey& survey) {
  return survey.only_taking ? context.handing_over : survey.layout == context.homes.layout();
}

}  // namespace

void Archive::answer_with(RelayId asker, auto answer, Instant asked_at) {
  answer.held_us = static_cast<std::uint32_t>(to_us(std::clamp<Duration>(context_.now - asked_at, 0s, 1h)));
  context_.send(asker, std::move(answer));
}

void Archive::add_births(RelayId home, const Survey& survey, Surveyed& page) const {
  std::map<std::string, std::vector<MatchId>> by_game;
  std::size_t count = 0;
  Slot last = 0;
  home_.visit_from(survey.first, [&](const MatchId& match) {
    const Slot slot = slot_of(match);
    if (count >= kPageBirths && slot != last) page.covered = std::min(page.covered, offset_in(survey, slot));
    if (offset_in(survey, slot) >= page.covered) return false;
    const bool wanted =
        (survey.wants_births && context_.homes.includes(slot, home)) || hand_over_.leaves_to(home, slot);
    if (!wanted || count == kSlotBirthsMax) return true;
    by_game[home_.game_of(match)].push_back(match);
    ++count;
    last = slot;
    return true;
  });
  for (auto& [game_name, matches] : by_game) page.births.push_back({game_name, std::move(matches)});
}

Surveyed Archive::page_for(RelayId home, const Survey& survey, const store::Summary& summary) const {
  Surveyed page{.question = survey.question,
                .covered = survey.span,
                .legacy = context_.custody.legacy_for(home, survey.run, survey.former_keys)};
  if (survey.wants_births || context_.handing_over) add_births(home, survey, page);
  const std::vector<store::SlotDigest>& slots = summary.slots;
  const std::size_t start =
      std::ranges::lower_bound(slots, survey.first, {}, &store::SlotDigest::slot) - slots.begin();
  for (std::size_t step = 0; step < slots.size(); ++step) {
    const store::SlotDigest& held = slots[(start + step) % slots.size()];
    const std::uint16_t offset = offset_in(survey, held.slot);
    if (offset >= page.covered) break;
    if (page.slots.size() == kPageSlotsMax) {
      page.covered = offset;
      break;
    }
    if (context_.homes.includes(held.slot, home) || hand_over_.leaves_to(home, held.slot))
      page.slots.push_back(held);
  }
  return page;
}

/// On each of those slots that it is a home of with us.
bool Archive::votes_beside(RelayId home, Slot first, std::uint16_t count) const {
  for (std::uint16_t offset = 0; offset < count; ++offset) {
    const auto slot = static_cast<Slot>((first + offset) % kSlotCount);
    if (context_.homes.includes(slot, home) && context_.homes.includes(slot, context_.self) &&
        !repair_.may_vote(slot))
      return false;
  }
  return true;
}

void Archive::on(RelayId from, const Survey& survey, Instant arrival) {
  context_.custody.learn_absence({from, survey.absence});
  if (!may_answer(context_, survey)) return;
  const bool known = survey.to_sponsor != 0 && survey.to_sponsor == context_.custody.stint_of(from);
  context_.on_disk(store::Summarize{}, [this, from, survey, arrival, known](const store::Answer& answer) {
    const auto* const summary = std::get_if<store::Summary>(&answer);
    if (summary == nullptr || !may_answer(context_, survey)) return;
    context_.custody.note_slots(summary->slots);
    Surveyed page = page_for(from, survey, *summary);
    page.sponsors = known && votes_beside(from, survey.first, page.covered);
    answer_with(from, std::move(page), arrival);
  });
}

void Archive::on(RelayId from, const Compare& compare, Instant arrival) {
  context_.on_disk(store::List{compare.range}, [this, from, compare, arrival](const store::Answer& answer) {
    const auto* const held = std::get_if<store::Ids>(&answer);
    if (held == nullptr) return;
    const PartDigests ours = digests_of_parts(compare.range, held->ids);
    Compared compared{.question = compare.question};
    for (std::uint8_t part = 0; part < IdRange::kParts; ++part) {
      if (ours[part] == compare.digests[part]) continue;
      const auto first = std::ranges::lower_bound(held->ids, compare.range.part(part).first());
      const auto end = std::ranges::upper_bound(held->ids, compare.range.part(part).last());
      if (compared.ids.size() + static_cast<std::size_t>(end - first) <= kListedIdsMax) {
        compared.ids.insert(compared.ids.end(), first, end);
      } else {
        compared.crowded_parts.push_back(part);
      }
    }
    answer_with(from, std::move(compared), arrival);
  });
}

void Archive::on(RelayId from, const Fetch& fetch, Instant arrival) {
  context_.on_disk(store::Get{fetch.ids},
                   [this, from, arrival, question = fetch.question](store::Answer answer) {
                     auto* const found = std::get_if<store::Copies>(&answer);
                     if (found == nullptr) return;
                     Fetched fetched{.question = question};
                     std::size_t bytes = 0;
                     for (store::Copy& copy : found->copies) {
                       bytes += copy.result.size();
                       if (fetched.copies.empty() || bytes <= kFetchedBytesMax) {
                         fetched.copies.push_back(std::move(copy));
                       } else {
                         fetched.left_out.push_back(copy.match);
                       }
                     }
                     answer_with(from, std::move(fetched), arrival);
                   });
}

void Archive::on(RelayId from, const Absorbed& absorbed) {
  if (absorbed.layout != context_.homes.layout()) return;
  for (const auto& [slot, digest, count] : absorbed.slots) {
    if (context_.homes.includes(slot, context_.self) || !context_.homes.includes(slot, from)) continue;
    // One that had it all may have left since, and counted on us.
    if (!context_.custody.homes_away_from(slot).empty()) continue;
    Stray& stray = strays_[slot];
    if (stray.digest != digest) stray = {digest};
    stray.absorbed_by.insert(from);
    if (stray.absorbed_by.size() < context_.homes.of(slot).size()) continue;
    strays_.erase(slot);
    context_.on_disk(store::Drop{slot, digest}, [](const store::Answer&) {});
  }
}

}  // namespace tw::control
