#include "lab/scenario/csv_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "config/toml_reader.h"

namespace tw::lab {
namespace {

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

/// Empty cells at the end of a row are dropped, and so are rows that have no others.
std::vector<CsvFile::Row> split_rows(const std::string& text) {
  using Rows = std::vector<CsvFile::Row>;
  const auto on_cell = [](void* data, std::size_t size, void* rows) {
    static_cast<Rows*>(rows)->back().cells.emplace_back(static_cast<const char*>(data), size);
  };
  const auto on_row = [](int terminator, void* context) {
    auto& rows = *static_cast<Rows*>(context);
    auto& cells = rows.back().cells;
    while (!cells.empty() && cells.back().empty()) cells.pop_back();
    const std::size_t next_line = rows.back().line + (terminator == '\n' ? 1 : 0);
    if (!cells.empty()) rows.emplace_back();
    rows.back().line = next_line;
  };

  Rows rows{{.line = 1}};
  csv_parser parser{};
  csv_init(&parser, CSV_REPALL_NL);
  csv_parse(&parser, text.data(), text.size(), on_cell, on_row, &rows);
  csv_fini(&parser, on_cell, on_row, &rows);
  csv_free(&parser);
  rows.pop_back();
  return rows;
}

}  // namespace

CsvFile::CsvFile(std::filesystem::path path) : path_(std::move(path)), rows_(split_rows(read_text(path_))) {
  if (rows_.size() < 2) throw ConfigError(path_.string() + " needs a header and at least one row");
  header_ = std::move(rows_.front());
  rows_.erase(rows_.begin());
  if (header_.cells.size() < 2)
    fail(header_,
         "the first line must name two or more columns, separated by commas, with no title above it");
  for (std::string& name : header_.cells) absl::AsciiStrToLower(&name);
  for (Row& row : rows_) {
    if (row.cells.size() > header_.cells.size()) {
      fail(row, fmt::format("{} cells, but the header has {}", row.cells.size(), header_.cells.size()));
    }
    // Padding is bounded by the file's size, however wide its header.
    if (rows_.size() * header_.cells.size() > kBytesMax) fail(row, "most of the table's cells are missing");
    row.cells.resize(header_.cells.size());
  }
}

std::size_t CsvFile::column(std::string_view name) const {
  const auto found = std::ranges::find(header_.cells, name);
  if (found == header_.cells.end()) fail(header_, fmt::format("there is no column named {}", name));
  return static_cast<std::size_t>(found - header_.cells.begin());
}

double CsvFile::number(const Row& row, std::size_t column, double max) const {
  double value = 0;
  if (!absl::SimpleAtod(row.cells[column], &value) || !(value >= 0 && value <= max)) {
    fail(row, fmt::format("{:.40} must be a number from 0 to {}, such as 12.5, not \"{:.40}\"",
                          header_.cells[column], max, row.cells[column]));
  }
  return value;
}

void CsvFile::fail(const Row& row, std::string_view complaint) const {
  throw ConfigError(fmt::format("{}:{}: {}", path_.string(), row.line, complaint));
}

}  // namespace tw::lab
