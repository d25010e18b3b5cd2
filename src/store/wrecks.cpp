#include "store/wrecks.h"

#include <fmt/format.h>

#include <charconv>
#include <set>

#include "store/directory.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

fs::path mark_of(const fs::path& wreck) {
  return wreck.string() + "-salvaged";
}

fs::path wait_mark_of(const fs::path& wreck) {
  return wreck.string() + "-waited";
}

fs::path wreck_of(const fs::path& file, std::uint64_t number) {
  return file.parent_path() / fmt::format("{}-corrupt-{}.db", file.stem().string(), number);
}

/// A higher number is a newer wreck.
std::set<std::uint64_t> wreck_numbers(const fs::path& file) {
  std::set<std::uint64_t> numbers;
  if (!fs::exists(file.parent_path())) return numbers;
  for (const fs::directory_entry& entry : fs::directory_iterator(file.parent_path())) {
    const std::string stem = entry.path().stem();
    std::uint64_t number = 0;
    std::from_chars(stem.data() + (stem.rfind('-') + 1), stem.data() + stem.size(), number);
    if (entry.is_regular_file() && entry.path() == wreck_of(file, number)) numbers.insert(number);
  }
  return numbers;
}

bool are_within_bounds(const fs::path& file, const std::set<std::uint64_t>& numbers) {
  std::uintmax_t bytes = 0;
  for (const std::uint64_t number : numbers) bytes += fs::file_size(wreck_of(file, number));
  return numbers.size() <= kWrecksMax &&
         bytes <= fs::space(file.parent_path()).capacity / 100 * kWrecksDiskPercentMax;
}

}  // namespace

fs::path log_of(const fs::path& file) {
  return file.string() + "-wal";
}

fs::path log_index_of(const fs::path& file) {
  return file.string() + "-shm";
}

void move_database(const fs::path& file, const fs::path& to) {
  fs::remove(log_index_of(file));
  if (std::error_code no_log; fs::file_size(log_of(file), no_log) == 0) fs::remove(log_of(file));
  // Wherever a crash leaves the file, its log is beside it. SQLite deletes a log that it finds beside no
  // file.
  std::error_code no_link;
  fs::create_hard_link(log_of(file), log_of(to), no_link);
  if (no_link && fs::exists(log_of(file))) fs::rename(log_of(file), log_of(to));
  if (to.parent_path() != file.parent_path()) Directory(to.parent_path()).sync();
  fs::rename(file, to);
  fs::remove(log_of(file));
  Directory(file.parent_path()).sync();
}

fs::path set_aside(const fs::path& file) {
  const std::set<std::uint64_t> numbers = wreck_numbers(file);
  const std::uint64_t newest = numbers.empty() ? 1 : *numbers.rbegin() + 1;
  fs::path wreck = wreck_of(file, newest);
  if (!fs::exists(file)) return wreck;

  delete_database(wreck);
  move_database(file, wreck);

  while (!are_within_bounds(file, wreck_numbers(file)) && delete_oldest_wreck(file)) {
  }
  return wreck;
}

std::vector<fs::path> unsalvaged_wrecks(const fs::path& file) {
  std::vector<fs::path> wrecks;
  for (const std::uint64_t number : wreck_numbers(file)) {
    if (!fs::exists(mark_of(wreck_of(file, number)))) wrecks.push_back(wreck_of(file, number));
  }
  return wrecks;
}

void mark_salvaged(const fs::path& wreck) {
  // Without the mark, the next start only salvages it again.
  create_empty_file(mark_of(wreck));
}

void mark_waited_for(const fs::path& wreck) {
  create_empty_file(wait_mark_of(wreck));
}

bool was_waited_for(const fs::path& wreck) {
  return fs::exists(wait_mark_of(wreck));
}

bool delete_oldest_wreck(const fs::path& file) {
  for (const std::uint64_t number : wreck_numbers(file)) {
    if (!fs::exists(mark_of(wreck_of(file, number)))) continue;
    delete_database(wreck_of(file, number));
    return true;
  }
  return false;
}

void delete_database(const fs::path& file) {
  for (const fs::path& part : {log_of(file), log_index_of(file), file, mark_of(file), wait_mark_of(file)})
    fs::remove(part);
}

}  // namespace tw
