#include "lab/check/commands.h"

#include <algorithm>

namespace tw::check {
namespace {

/// A command is repeated several times a second, so it cannot be lost this long while inputs get through.
constexpr std::uint32_t kUnansweredSecondsMax = 10;

bool was_taken(const CommandFact& command) {
  return command.applied() || (command.tick && !command.judged_by_result);
}

}  // namespace

void CommandReader::resume(CommandNumber next) {
  resumed_ = true;
  first_open_ = end_ = next.value;
  if (end_ > commands_.size()) {
    notebook_.broken(Promise::kOnce, "player {} sent {} commands, yet the match has taken {}", stay_.player,
                     commands_.size(), next);
  } else if (end_ < commands_.size() && was_taken(commands_[end_])) {
    notebook_.broken(Promise::kOnce, "the match has forgotten player {}'s command {}, which it acknowledged",
                     stay_.player, next);
  }
  first_open_ = end_ = std::min(end_, commands_.size());
  commands_.resize(end_);  // Later ones never arrived, and are void.
}

void CommandReader::take(Instant at, const history::Commanded& sent) {
  if (!resumed_) resume({});
  if (sent.number.value != end_) {
    return notebook_.broken(Promise::kOnce, "player {} was given command number {} out of turn", stay_.player,
                            sent.number);
  }
  if (first_open_ == end_++) waiting_since_ = at;
  commands_.push_back({sent.bytes, at, stay_.confirmed});
}

void CommandReader::take(Instant at, const history::CommandJudged& judged) {
  if (judged.number.value != first_open_ || first_open_ == end_) {
    return notebook_.broken(Promise::kOnce, "player {} got a verdict for command {} out of turn",
                            stay_.player, judged.number);
  }
  CommandFact& command = commands_[first_open_];
  command.tick = judged.tick;
  command.judged_at = at;
  const CommandFact* const previous = first_open_ == 0 ? nullptr : &commands_[first_open_ - 1];
  if (command.applied() && previous != nullptr && previous->tick &&
      (!previous->applied() || *previous->tick > judged.tick)) {
    notebook_.broken(Promise::kOrder, "player {}'s command {} got tick {}, ahead of the one before it",
                     stay_.player, judged.number, judged.tick);
  }
  if (command.applied() && judged.tick <= command.confirmed_before) {
    notebook_.broken(Promise::kOneHistory,
                     "player {}'s command {} got tick {}, though {} was confirmed first", stay_.player,
                     judged.number, judged.tick, command.confirmed_before);
  }
  ++first_open_;
  waiting_since_ = at;
  verdicts_meanwhile_ = 0;
}

void CommandReader::note_verdict(Instant at) {
  if (first_open_ == end_ || ++verdicts_meanwhile_ != kUnansweredSecondsMax * facts_.tick_rate()) return;
  const bool excused = std::ranges::any_of(facts_.history.troubles, [&](const history::Trouble& trouble) {
    return trouble.from < at && trouble.until > waiting_since_;
  });
  if (excused) {
    waiting_since_ = at;
    verdicts_meanwhile_ = 0;
    return;
  }
  notebook_.broken(Promise::kWindow, "player {}'s command {} had no verdict while {} inputs got theirs",
                   stay_.player, first_open_, verdicts_meanwhile_);
}

void CommandReader::note_saved(Instant at) {
  for (CommandFact& command : commands_) command.judged_by_result |= command.judged_at == at;
}

/// One is in flight at a time, so only the first that is open can have been applied.
void CommandReader::finish() {
  if (!resumed_ && stay_.joined != kNever) resume({});
  if (first_open_ == end_) return;
  facts_.doubts.emplace_back(commands_[first_open_].confirmed_before + 1,
                             stay_.confirmed + kDoubtSeconds * facts_.tick_rate());
}

}  // namespace tw::check
