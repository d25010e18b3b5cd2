#include "control/archive.h"

#include "control/repair.h"

namespace tw::control {
namespace {

/// A page fits one datagram, and the other answers a few.
constexpr std::size_t kPageSlotsMax = 100;
constexpr std::size_t kListedIdsMax = 256;
constexpr std::size_t kFetchedBytesMax = 8 * 1024;

constexpr Duration kCountPeriod = 1s;
constexpr Duration kTidyPeriod = 1s;
/// The first round begins at the start, when damage is likeliest.
constexpr Duration kScrubRoundPeriod = 1h;
constexpr Duration kScrubTimePerResult = 200us;

}  // namespace

Surveyed Archive::page_for(RelayId home, const Survey& survey, const store::Summary& summary) const {
  Surveyed page{.question = survey.question, .covered = survey.span};
  const std::vector<store::SlotDigest>& slots = summary.slots;
  const std::size_t start =
      std::ranges::lower_bound(slots, survey.first, {}, &store::SlotDigest::slot) - slots.begin();
  for (std::size_t step = 0; step < slots.size(); ++step) {
    const store::SlotDigest& held = slots[(start + step) % slots.size()];
    const auto offset = static_cast<std::uint16_t>((held.slot + kSlotCount - survey.first) % kSlotCount);
    if (offset >= survey.span) break;
    if (page.slots.size() == kPageSlotsMax) {
      page.covered = offset;
      break;
    }
    if (context_.homes.includes(held.slot, home)) page.slots.push_back(held);
  }
  return page;
}

void Archive::on(RelayId from, const Survey& survey) {
  // Under another mesh file we might yet take a result that this home will think it has seen the last of.
  if (survey.layout != context_.homes.layout()) return;
  context_.on_disk(store::Summarize{}, [this, from, survey](const store::Answer& answer) {
    const auto* const summary = std::get_if<store::Summary>(&answer);
    if (summary == nullptr || survey.layout != context_.homes.layout()) return;
    context_.send(from, page_for(from, survey, *summary));
  });
}

void Archive::on(RelayId from, const Compare& compare) {
  context_.on_disk(store::List{compare.range}, [this, from, compare](const store::Answer& answer) {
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
    context_.send(from, compared);
  });
}

void Archive::on(RelayId from, const Fetch& fetch) {
  context_.on_disk(store::Get{fetch.ids}, [this, from, question = fetch.question](store::Answer answer) {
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
    for (const store::Copy& copy : fetched.copies) fetched.ages_s.push_back(copy.age_s);
    context_.send(from, fetched);
  });
}

void Archive::on(RelayId from, const Absorbed& absorbed) {
  if (absorbed.layout != context_.homes.layout()) return;
  for (const auto& [slot, digest] : absorbed.slots) {
    if (context_.homes.includes(slot, context_.self) || !context_.homes.includes(slot, from)) continue;
    Stray& stray = strays_[slot];
    if (stray.digest != digest) stray = {digest};
    stray.absorbed_by.insert(from);
    if (stray.absorbed_by.size() < context_.homes.of(slot).size()) continue;
    strays_.erase(slot);
    context_.on_disk(store::Drop{slot, digest}, [](const store::Answer&) {});
  }
}

void Archive::take_stock() {
  count_at_ = context_.now + kCountPeriod;
  busy_ = true;
  context_.on_disk(store::Summarize{}, [this](const store::Answer& answer) {
    busy_ = false;
    const auto* const summary = std::get_if<store::Summary>(&answer);
    if (summary == nullptr) return;
    count_ = summary->count;
    if (!to_scrub_.empty() || context_.now < scrub_round_at_) return;
    scrub_round_at_ = context_.now + kScrubRoundPeriod;
    for (const store::SlotDigest& held : summary->slots) to_scrub_.push_back(held.slot);
    scrub_gap_ =
        kScrubTimePerResult * static_cast<std::int64_t>(count_ / std::max<std::size_t>(1, to_scrub_.size()));
  });
}

void Archive::tidy() {
  tidy_at_ = kNever;
  context_.on_disk(store::Tidy{context_.mesh->retention_s}, [this](const store::Answer& answer) {
    const auto* const tidied = std::get_if<store::Tidied>(&answer);
    tidy_at_ = context_.now + (tidied != nullptr && tidied->more ? Duration{} : kTidyPeriod);
  });
}

void Archive::beat() {
  if (context_.now >= tidy_at_) tidy();
  if (busy_) return;
  if (context_.now >= count_at_) return take_stock();
  if (to_scrub_.empty() || context_.now < scrub_at_) return;
  busy_ = true;
  const Slot slot = to_scrub_.back();
  to_scrub_.pop_back();
  context_.on_disk(store::Scrub{slot}, [this](const store::Answer&) {
    busy_ = false;
    scrub_at_ = context_.now + scrub_gap_;
  });
}

}  // namespace tw::control
