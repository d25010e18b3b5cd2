#include "store/salvager.h"

#include <utility>

#include "store/wrecks.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

/// In one transaction. Its rows may each rewrite pages of several indexes, and those need room in the log.
constexpr std::uintmax_t kPagesPerBatchMax = 1024;
constexpr std::uintmax_t kPagesPerBatchMin = 8;
constexpr std::uintmax_t kRoomPerPage = 256 * 1024;
/// With less room than a wreck's size and this, or a third of a small disk, its pages go as their rows are
/// saved.
constexpr std::uintmax_t kRoomToSpare = 3ULL << 30;

}  // namespace

bool Salvager::note(const sqlite::Error& error) {
  corrupt_ |= error.is_corruption();
  if (error.is_failed_read()) look_at_ = std::min(look_at_, Clock::now() + patience_);
  return error.is_corruption() || error.is_failed_read();
}

bool Salvager::set_aside_if_damaged() {
  if (!corrupt_ && wants_a_look()) {
    look_at_ = Clock::time_point::max();
    corrupt_ = fs::exists(file_) && has_bad_sectors();
  }
  corrupt_ =
      corrupt_ || (fs::exists(log_of(file_)) && fs::exists(file_) && WreckPages(file_).is_log_broken());
  if (!corrupt_) return false;
  listed_ = false;
  set_aside(file_);
  corrupt_ = false;
  return true;
}

/// A disk that reads nothing at all would give a salvage nothing either.
bool Salvager::has_bad_sectors() const {
  const WreckPages pages(file_);
  bool good = false;
  bool bad = pages.is_log_unreadable();
  for (std::uint32_t number = 1; number <= pages.count() && !(good && bad); ++number)
    (pages.can_read(number) ? good : bad) = true;
  return good && bad;
}

bool Salvager::has_work() {
  if (!listed_) {
    for (const fs::path& wreck : unsalvaged_wrecks(file_))
      debts_.try_emplace(
          wreck, Debt{.patience_ends = was_waited_for(wreck) ? Clock::now() : Clock::time_point::max()});
    listed_ = true;
  }
  std::erase_if(
      debts_, [](const auto& debt) { return Clock::now() >= debt.second.due_at && !fs::exists(debt.first); });
  return std::ranges::any_of(debts_, [](const auto& debt) { return Clock::now() >= debt.second.due_at; });
}

bool Salvager::salvage_into(Refuge& refuge) {
  for (auto next = debts_.begin(); next != debts_.end();) {
    const auto entry = next++;
    auto& [wreck, debt] = *entry;
    if (Clock::now() < debt.due_at) continue;
    const WreckPages pages(wreck);
    const std::size_t before = debt.unreadable.size();
    std::set<std::uint32_t> unreadable = go_through(pages, debt.unreadable, refuge);
    if (unreadable.empty() && !pages.is_log_unreadable()) {
      mark_salvaged(wreck);
      debts_.erase(entry);
      continue;
    }
    // The wait begins again whenever the disk gives up more pages, and has no end while it gives none.
    const bool dead = unreadable.size() == pages.count();
    if (unreadable.size() < before) debt.patience_ends = Clock::time_point::max();
    if (!dead) debt.patience_ends = std::min(debt.patience_ends, Clock::now() + patience_);
    if (!pages.is_log_unreadable()) debt.unreadable = std::move(unreadable);
    if (Clock::now() < debt.patience_ends)
      throw fs::filesystem_error("cannot read all of it yet", wreck,
                                 std::make_error_code(std::errc::io_error));
    mark_waited_for(wreck);
    debt.due_at = Clock::now() + patience_;
  }
  return std::exchange(found_rows_, false);
}

/// Every page, unless `only` names some. Returns those that it could not read.
std::set<std::uint32_t> Salvager::go_through(const WreckPages& pages, const std::set<std::uint32_t>& only,
                                             Refuge& refuge) {
  std::set<std::uint32_t> unreadable;
  const auto page_after = [&](std::uint32_t number) {
    if (only.empty()) return number + 1;
    const auto next = only.upper_bound(number);
    return next != only.end() ? *next : pages.count() + 1;
  };
  for (std::uint32_t number = page_after(0); number <= pages.count();) {
    const fs::space_info disk = measure_(file_.parent_path());
    std::vector<LooseRow> rows;
    std::vector<std::uint32_t> spent;
    for (std::uintmax_t left =
             std::clamp(disk.available / kRoomPerPage, kPagesPerBatchMin, kPagesPerBatchMax);
         left > 0 && number <= pages.count(); --left, number = page_after(number)) {
      WreckPages::Page page = pages.read(number);
      if (page.unreadable) unreadable.insert(number);
      if (page.is_of_a_tree && !page.unreadable) spent.push_back(number);
      std::ranges::move(page.rows, std::back_inserter(rows));
    }
    const std::vector<bool> taken = rows.empty() ? std::vector<bool>() : refuge.take_in(rows);
    for (std::size_t index = 0; index < taken.size(); ++index) {
      // A damaged row may point at another's pages.
      if (taken[index]) spent.insert(spent.end(), rows[index].overflow.begin(), rows[index].overflow.end());
      found_rows_ |= taken[index];
    }
    if (disk.available >= pages.bytes() + std::min(kRoomToSpare, disk.capacity / 3) ||
        pages.is_log_unreadable())
      continue;
    for (const std::uint32_t page : spent) pages.discard(page);
  }
  return unreadable;
}

}  // namespace tw
