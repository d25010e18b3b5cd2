#include "lab/scenario/csv_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "config/toml_reader.h"

namespace tw::lab {
namespace {

using Rows = std::vector<CsvFile::Row>;

std::string read_text(const std::filesystem::path& path) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path, error);
  if (error) throw ConfigError(fmt::format("cannot read {}: {}", path.string(), error.message()));
  if (size > CsvFile::kBytesMax) {
    throw ConfigError(fmt::format("{} is larger than {} MiB", path.string(), CsvFile::kBytesMax >> 20));
  }
  std::string text(size, '\0');
  if (!std::ifstream(path, std::ios::binary).read(text.data(), std::ssize(text))) {
    throw ConfigError(fmt::format("cannot read {}", path.string()));
  }
  if (text.find('\0') != std::string::npos) throw ConfigError(path.string() + " is not UTF-8 text");
  if (text.starts_with("\xef\xbb\xbf")) text.erase(0, 3);
  return text;
}

/// Empty cells at the end of a row are dropped, and so are rows that have no others, and comments.
Rows split_rows(const std::string& text, char separator) {
  const auto on_cell = [](void* data, std::size_t size, void* rows) {
    static_cast<Rows*>(rows)->back().cells.emplace_back(
        absl::StripAsciiWhitespace({static_cast<const char*>(data), size}));
  };
  const auto on_row = [](int terminator, void* context) {
    auto& rows = *static_cast<Rows*>(context);
    auto& cells = rows.back().cells;
    while (!cells.empty() && cells.back().empty()) cells.pop_back();
    if (cells.size() == 1 && cells[0].starts_with('#')) cells.clear();
    const std::size_t next_line = rows.back().line + (terminator == '\n' ? 1 : 0);
    if (!cells.empty()) rows.emplace_back();
    rows.back().line = next_line;
  };

  Rows rows{{.line = 1}};
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  csv_set_delim(&parser, separator);
  csv_set_space_func(&parser, [](unsigned char c) -> int { return c == ' '; });
  csv_parse(&parser, text.data(), text.size(), on_cell, on_row, &rows);
  csv_fini(&parser, on_cell, on_row, &rows);
  csv_free(&parser);
  rows.pop_back();
  return rows;
}

/// By the separator that parts the most rows. Commas come last, since they may be in numbers.
Rows split_table(const std::string& text) {
  const auto parted = [](const Rows& rows) {
    return std::ranges::count_if(rows, [](const CsvFile::Row& row) { return row.cells.size() > 1; });
  };
  Rows best;
  for (const char separator : {'\t', ';', '|', ','}) {
    if (text.find(separator) == std::string::npos) continue;
    if (Rows rows = split_rows(text, separator); parted(rows) > parted(best)) best = std::move(rows);
  }
  return best;
}

/// The first row that is as wide as most. What stands above it is a title.
Rows::iterator find_header(Rows& rows) {
  std::vector<std::size_t> widths;
  for (const CsvFile::Row& row : rows) {
    if (row.cells.size() > 1) widths.push_back(row.cells.size());
  }
  std::ranges::sort(widths);
  return std::ranges::find_if(
      rows, [&](const CsvFile::Row& row) { return row.cells.size() >= widths[(widths.size() - 1) / 2]; });
}

/// 12,5 and 0,125 do. 1,250 may be over a thousand.
bool proves_decimal_comma(std::string_view cell) {
  const std::size_t comma = cell.find(',');
  if (comma == 0 || comma >= cell.size() - 1 ||
      std::ranges::count_if(cell, absl::ascii_isdigit) + 1 != std::ssize(cell))
    return false;
  return cell[0] == '0' || comma > 3 || cell.size() - comma != 4;
}

}  // namespace

std::string csv_name(std::string_view text) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(std::string(text)), {{" ", "-"}, {"_", "-"}});
}

CsvFile::CsvFile(std::filesystem::path path) : path_(std::move(path)), rows_(split_table(read_text(path_))) {
  rows_.erase(rows_.begin(), find_header(rows_));
  if (rows_.size() < 2) {
    throw ConfigError(path_.string() +
                      " needs a header and at least one row, of two or more columns separated by commas, "
                      "semicolons or tabs");
  }
  header_ = std::move(rows_.front());
  rows_.erase(rows_.begin());
  for (std::string& name : header_.cells) name = csv_name(name);
  for (Row& row : rows_) {
    if (row.cells.size() > header_.cells.size()) {
      fail(row, fmt::format("{} cells, but the header has {}", row.cells.size(), header_.cells.size()));
    }
    decimal_comma_ |= std::ranges::any_of(row.cells, proves_decimal_comma);
    // Padding is bounded by the file's size, however wide its header.
    if (rows_.size() * header_.cells.size() > kBytesMax) fail(row, "most of the table's cells are missing");
    row.cells.resize(header_.cells.size());
  }
}

std::optional<std::size_t> CsvFile::find_column(std::string_view name) const {
  const auto found = std::ranges::find(header_.cells, csv_name(name));
  if (found == header_.cells.end()) return std::nullopt;
  if (std::ranges::count(header_.cells, *found) > 1)
    fail(header_, fmt::format("two columns are named {:.40}", name));
  return static_cast<std::size_t>(found - header_.cells.begin());
}

std::size_t CsvFile::column(std::string_view name) const {
  const std::optional<std::size_t> found = find_column(name);
  if (!found) fail(header_, fmt::format("there is no column named {}", name));
  return *found;
}

double CsvFile::number(const Row& row, std::size_t column, double max) const {
  double value = 0;
  const std::string& cell = row.cells[column];
  const std::string plain = decimal_comma_ ? absl::StrReplaceAll(cell, {{",", "."}, {".", ","}}) : cell;
  if (!absl::SimpleAtod(plain, &value) || !(value >= 0 && value <= max)) {
    fail(
        row,
        fmt::format(
            "{:.40} must be a number from 0 to {}, such as {} and with no mark for thousands, not \"{:.40}\"",
            header_.cells[column], max, decimal_comma_ ? "12,5" : "12.5", cell));
  }
  return value;
}

void CsvFile::fail(const Row& row, std::string_view complaint) const {
  throw ConfigError(fmt::format("{}:{}: {}", path_.string(), row.line, complaint));
}

}  // namespace tw::lab
