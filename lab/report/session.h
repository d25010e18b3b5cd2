#pragma once

#include <deque>
#include <vector>

#include "lab/history/diary.h"
#include "lab/scenario/interval.h"

namespace tw::lab {

/// One run of one bot's client: its diary, and what the report needs that the checker does not.
struct Session {
  static constexpr Duration kTrafficPeriod = 50ms;

  struct Traffic {
    std::uint32_t up_bytes = 0;
    std::uint32_t down_bytes = 0;
  };

  struct Lead {
    std::uint32_t after_ms = 0;  ///< When it was reported, from `started`.
    std::int32_t lead_us = 0;
  };

  history::Diary diary;
  Instant started;
  Instant ended = kNever;        ///< When it saw the match's last tick, fell silent or stopped.
  bool is_restart = false;       ///< An earlier session of this player came before it.
  bool cut_short = false;        ///< It restarted or fell silent, with its open inputs abandoned.
  std::vector<Traffic> traffic;  ///< For each kTrafficPeriod from `started`.
  std::deque<Lead> leads;
  Intervals lapses{};  ///< In which its bot was due to act, and the lab did not run it.
};

}  // namespace tw::lab
