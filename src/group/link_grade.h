#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tw {

/// Tells a link that stays bad from one that stalled once. Every append and call earns one answer, so it
/// counts how many of them come, and come in time, spell by spell.
class LinkGrade {
 public:
  void asked() { ++asked_; }
  void answered(bool well) {
    heard_ = true;
    answered_ += well ? 1 : 0;
  }

  void review(Instant now) {
    if (now < spell_end_ || asked_ < kAskedMin) return;
    // Silence is a stall, a cut or a death, and says nothing of the link.
    if (heard_)
      poor_spells_ = std::clamp(poor_spells_ + (10 * answered_ < 7 * asked_ ? 1 : -1), 0, kPoorSpellsMax);
    silent_ = !heard_;
    heard_ = false;
    asked_ = answered_ = 0;
    spell_end_ = now + kSpell;
  }

  /// One stall spoils two spells at most: those in which it begins and ends.
  [[nodiscard]] bool is_bad() const { return poor_spells_ >= 3; }
  [[nodiscard]] bool is_poor() const { return poor_spells_ > 0; }
  [[nodiscard]] bool is_good() const { return poor_spells_ == 0 && !silent_; }

 private:
  static constexpr Duration kSpell = 200ms;
  static constexpr std::uint32_t kAskedMin = 8;
  static constexpr int kPoorSpellsMax = 6;

  Instant spell_end_ = kLongAgo;
  std::uint32_t asked_ = 0;
  std::uint32_t answered_ = 0;
  int poor_spells_ = 0;
  bool heard_ = false;
  bool silent_ = false;
};

}  // namespace tw
