// One seeded life of a small mock mesh. Relays drain, return, join and are removed, and the retention
// changes, amid crashes, partitions and lost disks, while every answer about a match is checked.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace tw::lab {

struct ChurnReport {
  std::vector<std::string> story;  ///< What was done, with the faults among it.
  std::vector<std::string> faults;
  std::size_t drains = 0;
  std::size_t edits = 0;
  std::size_t saved_on_stand_ins = 0;
  std::size_t expired = 0;
  std::size_t repeats = 0;  ///< Creations that got the match of an earlier one with their key.

  void add_counts(const ChurnReport& other) {
    drains += other.drains;
    edits += other.edits;
    saved_on_stand_ins += other.saved_on_stand_ins;
    expired += other.expired;
    repeats += other.repeats;
  }
};

/// With `keys`, creations are also repeated through any relay, at once and long after. With `old_marks`,
/// disks get the marks of 0.5, wrong ones too.
ChurnReport run_churn(std::uint64_t seed, bool keys = false, bool old_marks = false);

}  // namespace tw::lab
