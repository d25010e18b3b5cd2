// Holds one client's commands to "once each, in order", as far as their verdicts go. Whether the game then
// got what the verdicts say is for the replay to show.
#pragma once

#include "lab/check/facts.h"

namespace tw::check {

class CommandReader {
 public:
  /// `stay` is the client's, and is kept up to date while its diary is read.
  CommandReader(Facts& facts, Notebook& notebook, const Stay& stay)
      : facts_(facts), notebook_(notebook), stay_(stay), commands_(facts.commands[stay.player]) {}

  /// The match gave the client this number to start from.
  void resume(CommandNumber next);
  void take(Instant at, const history::Commanded& sent);
  void take(Instant at, const history::CommandJudged& judged);
  /// An input's verdict came, so the client and the authority hear each other.
  void note_verdict(Instant at);
  /// The client has closed with the result.
  void note_saved(Instant at);
  /// The diary has ended.
  void finish();

 private:
  Facts& facts_;
  Notebook& notebook_;
  const Stay& stay_;
  std::vector<CommandFact>& commands_;
  bool resumed_ = false;
  std::size_t first_open_ = 0;
  std::size_t end_ = 0;
  Instant waiting_since_;  ///< For the verdict of the first that is open.
  std::uint32_t verdicts_meanwhile_ = 0;
};

}  // namespace tw::check
