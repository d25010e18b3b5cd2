// Reading what is left of a corrupt results.db.
#include "store/results_file.h"
#include "store/results_format.h"

namespace tw {
namespace {

constexpr std::size_t kSalvagedPerCommit = 10'000;

}  // namespace

std::size_t ResultsFile::salvage(const std::filesystem::path& wreck) {
  std::size_t count = 0;
  std::vector<store::Job> jobs;
  const auto commit = [&] { count += execute(std::exchange(jobs, {}), std::nullopt).size(); };

  // Past a bad page, rows can still be reached by number. The stride grows until one is.
  std::int64_t after = 0;
  std::int64_t stride = 1;
  for (bool ended = false; !ended && stride < (std::int64_t{1} << 40);) {
    try {
      sqlite::Database database(wreck, SQLITE_OPEN_READONLY);
      // Lets it read a file that is shorter than its header says.
      database.run("PRAGMA writable_schema = ON");
      const bool dated = database.integer("PRAGMA user_version") > 1;
      sqlite::Rows rows = database.query(
          dated ? "SELECT id, settled, checksum, result, stored_at, rowid FROM results WHERE rowid > ?"
                : "SELECT id, settled, checksum, result, 0, rowid FROM results WHERE rowid > ?",
          after);
      while (jobs.size() < kSalvagedPerCommit && !(ended = !rows.next())) {
        if (std::optional<store::Copy> copy = results_format::copy_in(rows)) {
          jobs.push_back({0, store::Put{std::move(*copy)}});
          after = std::max(after + 1, std::min(rows.integer(results_format::kRowidColumn),
                                               after + (std::int64_t{1} << 32)));
          stride = 1;
        }
      }
    } catch (const sqlite::Error&) {
      after += stride;
      stride += 1 + stride / 4;
    }
    if (jobs.size() == kSalvagedPerCommit) commit();
  }
  commit();
  return count;
}

}  // namespace tw
