// What a process must do before it has the globals that a match's states may rely on.
#pragma once

#include <memory>

#include "base/wire.h"

namespace tw {

/// An engine may fill a table on first use, and later read it without looking. So a match keeps the passages
/// of its own history in which some global first changed, and they go wherever its state goes. It is empty
/// for a game that keeps the rules. Copies share their bytes.
class Primer {
 public:
  /// How many words of the globals its passages change. Of two for one match, the greater is the later.
  [[nodiscard]] std::uint32_t words() const { return held_ ? held_->words : 0; }
  [[nodiscard]] ByteView calls() const { return held_ ? held_->calls : ByteView{}; }

  /// A game that keeps changing new globals uses them as scratch memory, so there is a limit.
  void add(ByteView passage, std::uint32_t first_changes, std::size_t state_bytes);
  /// What the match puts in the globals from now on is left to its PastPlay.
  [[nodiscard]] bool is_full() const { return held_ && held_->passages >= kPassagesMax; }

  void fields(Writer& io) const { io(words(), held_ ? held_->passages : 0, calls()); }
  void fields(Reader& io);

 private:
  static constexpr std::uint32_t kPassagesMax = 16;

  struct Held {
    std::uint32_t words = 0;
    std::uint32_t passages = 0;
    Bytes calls;
  };

  std::shared_ptr<const Held> held_;
};

}  // namespace tw
