// Decides when a database is past using, and sees every intact row of it into the next.
//
// A wreck is owed a salvage until a mark beside it says otherwise, so a stop or a failure only delays one.
// Every call may throw std::runtime_error.
#pragma once

#include <chrono>
#include <set>

#include "base/time.h"
#include "store/reserve.h"
#include "store/sqlite.h"
#include "store/wreck_pages.h"

namespace tw {

/// Reads that fail for this long, while others work, are put down to bad sectors.
inline constexpr Duration kReadPatience = 1min;

/// Where a wreck's rows go.
class Refuge {
 public:
  virtual ~Refuge() = default;

  /// One transaction, durable when it returns. Says of each row whether it was ours, and intact.
  virtual std::vector<bool> take_in(std::span<const LooseRow> rows) = 0;
};

class Salvager {
 public:
  Salvager(std::filesystem::path file, MeasureDisk measure, Duration patience)
      : file_(std::move(file)), measure_(std::move(measure)), patience_(patience) {}

  /// Returns whether the database has to be closed.
  bool note(const sqlite::Error& error);
  /// It has failed a read, long enough ago to be closed for a second look.
  [[nodiscard]] bool wants_a_look() const { return Clock::now() >= look_at_; }
  /// While it is closed. Sets it aside if it or its log is corrupt or has bad sectors, and returns whether it
  /// did.
  bool set_aside_if_damaged();

  [[nodiscard]] bool has_work();
  /// After that, and any salvage that it called for: whether some pages are still to be read.
  [[nodiscard]] bool is_unfinished() const { return !debts_.empty(); }
  /// Throws while rows may yet turn up, since the database must then deny nothing. Pages that stay
  /// unreadable count as damaged, but are tried again now and then. Returns whether it found any row.
  bool salvage_into(Refuge& refuge);

 private:
  using Clock = std::chrono::steady_clock;
  struct Debt {
    std::set<std::uint32_t> unreadable;  ///< If there are any, the other pages are done.
    Clock::time_point patience_ends = Clock::time_point::max();
    Clock::time_point due_at;
  };

  [[nodiscard]] bool has_bad_sectors() const;
  std::set<std::uint32_t> go_through(const WreckPages& pages, const std::set<std::uint32_t>& only,
                                     Refuge& refuge);

  std::filesystem::path file_;
  MeasureDisk measure_;
  Duration patience_;
  bool corrupt_ = false;
  Clock::time_point look_at_ = Clock::time_point::max();
  bool listed_ = false;
  std::map<std::filesystem::path, Debt> debts_;
  bool found_rows_ = false;
};

}  // namespace tw
