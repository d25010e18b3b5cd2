#include "control/endings/endings_feed.h"

#include "control/results/stand_ins.h"

namespace tw::control {
namespace {

constexpr std::size_t kKeepersMax = 3;

constexpr Duration kRoundPeriodMin = 250ms;
/// A round of 1,000 relays takes two seconds. Each ending is at five of them, so it comes much sooner.
constexpr std::size_t kPullsPerBeat = 12;
constexpr std::size_t kPullsMax = 128;
constexpr Duration kPullTimeMax = 1s;

constexpr std::size_t kPageMin = 32;
constexpr std::size_t kPageMax = 400;
constexpr std::size_t kEndingsUnderWay = kPullsMax * kPageMin;

/// All the pages under way at once fit a socket's buffer. Another keeper's log grows with the whole mesh's
/// endings, so a small page each round trip would fall ever further behind it.
std::uint16_t page_size(const Context& context, RelayId source) {
  if (std::ranges::count(keepers_of(context.homes), source) != 0) return kPageMax;
  return static_cast<std::uint16_t>(
      std::clamp(kEndingsUnderWay / context.mesh->listed().size(), kPageMin, kPageMax));
}

bool lags(const Context& context, RelayId keeper) {
  const Disks::State state = context.disks.of(keeper);
  return state == Disks::State::kRefilling || state == Disks::State::kFailing;
}

}  // namespace

std::span<const RelayId> keepers_of(const Homes& homes) {
  const std::span<const RelayId> relays = homes.of(kKeepersSlot);
  return relays.first(std::min(relays.size(), kKeepersMax));
}

RelayId stand_in_keeper(const Context& context, const Watch& watch) {
  const StandIns stand_ins(context, watch);
  const MeshView& view = *watch.view();
  bool drained = false;
  for (const RelayId keeper : keepers_of(context.homes)) {
    if (stand_ins.stays(keeper)) return kNoRelay;
    drained |= view.of(*view.mesh->find(keeper)).draining || context.custody.absences().is_away(keeper);
  }
  const std::vector<RelayId> staff = stand_ins.staff_of(kKeepersSlot);
  return drained && !staff.empty() ? staff.front() : kNoRelay;
}

bool EndingsFeed::keeps_feed() const {
  return is_keeper(context_.self) || stand_in_keeper(context_, watch_) == context_.self;
}

/// A keeper that does not write falls behind, and its readers with it.
bool EndingsFeed::leaves_readers_to_others() const {
  const std::span<const RelayId> keepers = keepers_of(context_.homes);
  const auto is_better = [&](RelayId keeper) {
    return !lags(context_, keeper) && StandIns(context_, watch_).stays(keeper);
  };
  if (context_.handing_over && stand_in_keeper(context_, watch_) != kNoRelay) return true;
  return (context_.handing_over || lags(context_, context_.self)) && std::ranges::any_of(keepers, is_better);
}

std::uint64_t EndingsFeed::pulled_from(RelayId source) const {
  const auto mark = marks_.find(source);
  return mark != marks_.end() ? mark->second.position : 0;
}

bool EndingsFeed::is_whole() const {
  return is_keeper(context_.self) && std::ranges::all_of(context_.mesh->listed(), [&](const Relay& relay) {
           return relay.id == context_.self || relay.entry || read_through_.contains(relay.id) ||
                  watch_.is_lost(relay.id);
         });
}

bool EndingsFeed::may_prove_partial() const {
  const Mesh& mesh = *context_.mesh;
  return (mesh.retention_s != 0 || mesh.expired_through_s != 0) &&
         std::ranges::any_of(mesh.listed(), [&](const Relay& relay) {
           return relay.id != context_.self && !relay.entry && !sampled_.contains(relay.id);
         });
}

bool EndingsFeed::is_caught_up() const {
  // A large mesh's log can take days to copy, and two keepers that have it are enough.
  const auto stands_in = [&](RelayId keeper) { return !watch_.is_lost(keeper); };
  return !is_keeper(context_.self) || is_whole() || std::ranges::count_if(whole_keepers_, stands_in) >= 2;
}

void EndingsFeed::on(RelayId from, const ReadLog& read) {
  store::ReadEndings task{.after = read.after, .limit = read.limit};
  if (read.for_backend) {
    if (leaves_readers_to_others()) return;
    const std::span<const RelayId> keepers = keepers_of(context_.homes);
    task.others.assign(keepers.begin(), keepers.end());
  }
  const bool unsure = read.for_backend && may_prove_partial();
  context_.on_disk(std::move(task), [this, from, unsure, question = read.question](store::Answer answer) {
    auto* const page = std::get_if<EndingsPage>(&answer);
    if (page == nullptr) return;
    page->end.relay = context_.self;
    page->partial |= unsure;
    context_.send(from, LogRead{question, std::move(*page), is_keeper(from) && is_whole()});
  });
}

std::optional<SecondCopies> EndingsFeed::second_copies_for(RelayId source, const EndingsPage& page) const {
  SecondCopies copies{.mates = {source}};
  bool has_third = false;
  for (const Relay& relay : context_.mesh->listed()) {
    if (relay.entry || relay.id == context_.self || relay.id == source) continue;
    if (holds_results(*context_.mesh, source) && !context_.homes.are_apart(source, relay.id)) {
      copies.mates.push_back(relay.id);
      continue;
    }
    has_third = true;
    const auto read = read_through_on_s_.find(relay.id);
    if (read == read_through_on_s_.end() ||
        context_.calendar.date_s(context_.now) - read->second >= kLongUnreadS)
      copies.unread.push_back(relay.id);
  }
  // Our own log had the second copies. If that one has trimmed what we never took, ours is from a backup.
  if (!has_third && page.trimmed) return std::nullopt;
  return copies;
}

void EndingsFeed::reached_end(RelayId source, Question question) {
  read_through_on_s_[source] = context_.calendar.date_s(context_.now);
  read_through_.insert(source);
  if (needs_log_of(source) && question > taking_.at(source)) taking_.erase(source);
}

void EndingsFeed::pull(RelayId source) {
  if (context_.handing_over) return;
  const Pull begun{context_.new_question(), marks_.try_emplace(source, LogMark{source}).first->second,
                   context_.now + kPullTimeMax};
  pulls_[source] = begun;
  context_.send(source, ReadLog{begun.question, begun.after, page_size(context_, source)});
}

void EndingsFeed::on(RelayId from, LogRead read) {
  const auto entry = pulls_.find(from);
  if (entry == pulls_.end() || entry->second.question != read.question || entry->second.give_up_at == kNever)
    return;
  const LogMark after = entry->second.after;
  EndingsPage& page = read.page;
  const bool partial = page.trimmed || page.partial;
  whole_keepers_.erase(from);
  if (read.whole) whole_keepers_.insert(from);
  if (page.end == after && (partial_ || !partial)) {
    sampled_.insert(from);
    reached_end(from, read.question);
    return void(pulls_.erase(entry));
  }

  entry->second.give_up_at = kNever;
  const bool skips = page.trimmed || (page.rewound && page.partial);
  store::LogEndings::Stretch stretch{after, page.end, partial, skips};
  if (skips) stretch.second_copies = second_copies_for(from, page);
  context_.on_disk(store::LogEndings{std::move(page.endings), std::move(stretch)},
                   [this, from, partial, question = read.question, again = page.more,
                    end = page.end](const store::Answer& answer) {
                     pulls_.erase(from);
                     const auto* const mark = std::get_if<LogMark>(&answer);
                     if (mark == nullptr) return;
                     marks_[from] = *mark;
                     sampled_.insert(from);
                     partial_ |= partial;
                     if (!again && *mark == end) {
                       reached_end(from, question);
                     } else if (!is_refilling()) {
                       pull(from);
                     }
                   });
}

void EndingsFeed::beat() {
  std::erase_if(pulls_, [&](const auto& entry) { return context_.now >= entry.second.give_up_at; });
  for (const auto& [source, question] : taking_) {
    if (!is_refilling() && !pulls_.contains(source) && !watch_.is_lost(source)) pull(source);
  }
  if (!keeps_feed()) return read_through_.clear();
  if (is_refilling()) return;

  const std::span<const Relay> relays = context_.mesh->listed();
  if (turn_ >= relays.size()) {
    if (context_.now < round_at_ + kRoundPeriodMin) return;
    round_at_ = context_.now;
    turn_ = 0;
  }
  for (std::size_t begun = 0; turn_ < relays.size() && begun < kPullsPerBeat && pulls_.size() < kPullsMax;
       ++turn_) {
    const Relay& relay = relays[turn_];
    const RelayCondition& condition = watch_.view()->of(relay);
    if (relay.id == context_.self || !condition.up || pulls_.contains(relay.id)) continue;
    pull(relay.id);
    ++begun;
  }
}

}  // namespace tw::control
