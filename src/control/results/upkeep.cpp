#include "control/results/upkeep.h"

#include <fmt/format.h>

namespace tw::control {
namespace {

constexpr Duration kCountPeriod = 1s;
/// The first round begins at the start, when damage is likeliest.
constexpr Duration kScrubRoundPeriod = 1h;
constexpr Duration kScrubTimePerResult = 200us;

}  // namespace

void Upkeep::on(RelayId from, const Beacon& beacon, Instant arrival) {
  if (is_joined(from)) return;
  context_.calendar.hear(from, beacon.calendar, arrival);
  context_.disks.hear(from, beacon.disk);
}

Calendar::Terms Upkeep::terms() const {
  return longer_terms_.value_or(
      Calendar::Terms{context_.mesh->retention_s, context_.mesh->expired_through_s});
}

void Upkeep::note_file_taken(const Mesh& next) {
  if (context_.custody.expiry().objection_to(next, context_.calendar.date_s(context_.now)))
    context_.custody.forget_expiry();  // The operator has disowned it.
  longer_terms_.reset();
  line_reviewed_ = false;
  context_.custody.note_reload();
}

void Upkeep::mesh_changed() {
  context_.disks.mesh_changed();
  context_.calendar.mesh_changed();
  context_.calendar.set_own(terms(), context_.now);
}

void Upkeep::note_expiry() {
  context_.custody.note_expiry(context_.calendar.date_s(context_.now), context_.calendar.retention_s());
}

/// One from an earlier release has no proof, nor has one from before the secret was rotated.
void Upkeep::review_line() {
  const Mesh& mesh = *context_.mesh;
  if (is_joined(context_.self) || proven_expiry_s(mesh) == mesh.expired_through_s ||
      context_.custody.expiry().through_s < mesh.expired_through_s)
    return;
  context_.host.log(ControlHost::Severity::kWarning,
                    fmt::format("expiry_line_unproven advice=\"to empty restored backups too, write {}\"",
                                expiry_line(mesh, mesh.expired_through_s)));
}

void Upkeep::review_past() {
  if (std::exchange(past_mislaid_, context_.custody.has_mislaid_the_past()) || !past_mislaid_) return;
  context_.host.log(ControlHost::Severity::kWarning,
                    "all_folders_new advice=\"the mesh is founded, so restart the relays on their old data "
                    "folders. If those are gone, take `founded` out of the mesh file for one reload\"");
}

std::optional<Refusal> Upkeep::check_retention(const Mesh& next, bool given_up) {
  note_expiry();
  const std::int64_t date_s = context_.calendar.date_s(context_.now);
  if (date_s != store::kUndated &&
      next.expired_through_s > std::max(date_s, context_.mesh->expired_through_s))
    return Refusal{"expired_through is in the future"};
  const Expiry& expiry = context_.custody.expiry();
  std::optional<std::string> objection = expiry.objection_to(next, date_s);
  if (!objection || given_up) return std::nullopt;
  // Or results would go on expiring against the operator's wish, and the line would be stale when it came.
  const auto [shorter_s, longer_s] = std::minmax({next.retention_s, terms().retention_s});
  longer_terms_ = {shorter_s == 0 ? 0 : longer_s,
                   std::max(expiry.through_s, context_.mesh->expired_through_s)};
  context_.calendar.set_own(terms(), context_.now);
  return Refusal{.why = std::move(*objection), .for_expiry = true};
}

Disks::State Upkeep::state() const {
  if (!context_.store_trouble().empty()) return Disks::State::kFailing;
  if (context_.custody.has_mislaid_the_past()) return Disks::State::kMislaid;
  if (space_.low) return Disks::State::kLow;
  return repair_.is_refilling() ? Disks::State::kRefilling : Disks::State::kWell;
}

bool Upkeep::review_calendar() {
  const bool jumped = context_.calendar.review(*watch_.view(), context_.now);
  if (jumped) watch_.tell_all();
  return jumped;
}

void Upkeep::beat() {
  context_.time_disk();
  if (context_.disks.hear(context_.self, state())) watch_.tell_all();
  note_expiry();
  if (!std::exchange(line_reviewed_, true)) review_line();
  review_past();
  if (busy_) return;
  if (context_.now >= count_at_) return take_stock();
  if (!to_scrub_.empty() && context_.now >= scrub_at_) scrub();
}

void Upkeep::take_stock() {
  count_at_ = context_.now + kCountPeriod;
  busy_ = true;
  context_.on_disk(store::Summarize{}, [this](const store::Answer& answer) {
    busy_ = false;
    const auto* const summary = std::get_if<store::Summary>(&answer);
    if (summary == nullptr) return;
    count_ = summary->count;
    dates_fixed_ = !summary->may_have_open;
    context_.custody.note_old_marks(summary->may_have_old_marks);
    if (summary->space.low && !space_.low) {
      context_.host.log(ControlHost::Severity::kWarning,
                        fmt::format("disk_low free_bytes={}", summary->space.free_bytes));
    }
    space_ = summary->space;
    if (repair_.is_refilling()) growth_.restart();
    growth_.note(space_.used_bytes, context_.now);
    if (!to_scrub_.empty() || context_.now < scrub_round_at_) return;
    scrub_round_at_ = context_.now + kScrubRoundPeriod;
    for (const store::SlotDigest& held : summary->slots) to_scrub_.push_back(held.slot);
    scrub_gap_ =
        kScrubTimePerResult * static_cast<std::int64_t>(count_ / std::max<std::size_t>(1, to_scrub_.size()));
  });
}

void Upkeep::scrub() {
  busy_ = true;
  const Slot slot = to_scrub_.back();
  to_scrub_.pop_back();
  context_.on_disk(store::Scrub{slot}, [this](const store::Answer&) {
    busy_ = false;
    scrub_at_ = context_.now + scrub_gap_;
  });
}

void Upkeep::describe(reply::Status& status) const {
  status.results_stored = count_;
  status.dates_fixed = dates_fixed_;
  status.disk_free_bytes = space_.free_bytes + status.recordings.usage.bytes;
  status.disk_low = space_.low;
  if (const double rate = growth_.bytes_per_day(); rate > 0)
    status.disk_days_left = static_cast<double>(status.disk_free_bytes) / rate;
  status.calendar_error = context_.calendar.error();
}

}  // namespace tw::control
