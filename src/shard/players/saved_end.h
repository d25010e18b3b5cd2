// What a relay that does not lead a match tells its players from the saved result.
#pragma once

#include "protocol/closed.h"
#include "session/links.h"

namespace tw {

class SavedEnd {
 public:
  /// `served_until` is the latest that an authority which has since fallen silent is taken to have sent
  /// frames.
  SavedEnd(down::Closed result, Instant served_until)
      : result_(std::move(result)), served_until_(served_until) {}

  [[nodiscard]] Instant served_until() const { return served_until_; }

  /// The answer to a Where, which does not show what the client lacks.
  void tell_reckoning(Links& links, Link& link) const;
  /// Says that the match is saved, if the message shows that this would hide nothing from its sender's game.
  /// `deserted` means that no authority is left to send the last events.
  void answer(Links& links, Link& link, const up::Message& message, bool deserted, Instant now) const;

 private:
  [[nodiscard]] bool revokes(const Link& link) const {
    return result_.revokes(link.hello.player, link.ticket);
  }

  down::Closed result_;
  Instant served_until_;
};

}  // namespace tw
