// Requests for the feed of endings, at the relay that took them. Each is read from one keeper: the same as
// last time while it can be, for a change of keeper repeats a few endings.
#pragma once

#include <map>

#include "control/peers/watch.h"

namespace tw::control {

class FeedReaders {
 public:
  static constexpr std::size_t kOpenMax = 256;

  FeedReaders(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  void start(RequestId id, request::Endings request);
  /// False if it answers no question of ours.
  bool take(LogRead& read);
  void beat();

 private:
  struct Reading {
    RequestId id = 0;
    request::Endings request;
    std::vector<RelayId> keepers;  ///< Those left to try. The first is being asked.
    Instant ask_at;
    Instant next_keeper_at;
    std::optional<EndingsPage> rewound;  ///< In case no keeper knows the cursor.
  };
  using Open = std::map<Question, Reading>;

  void ask(Open::iterator entry);
  void try_next_keeper(Open::iterator entry);
  void finish(Open::iterator entry, EndingsPage page);

  Context& context_;
  const Watch& watch_;
  Open open_;
};

}  // namespace tw::control
