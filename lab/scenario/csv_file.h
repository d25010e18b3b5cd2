#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tw::lab {

/// A table whose cells are parted by commas, semicolons, tabs or bars, perhaps under a title. Every call
/// throws ConfigError, with the file and the line.
class CsvFile {
 public:
  static constexpr std::size_t kBytesMax = 16U << 20;

  struct Row {
    std::size_t line = 0;
    std::vector<std::string> cells;
  };

  explicit CsvFile(std::filesystem::path path);

  /// Its cells are in the form that `csv_name` gives.
  [[nodiscard]] const Row& header() const { return header_; }
  /// Those below the header that are not blank. Each has as many cells as the header.
  [[nodiscard]] const std::vector<Row>& rows() const { return rows_; }

  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name) const;
  [[nodiscard]] std::size_t column(std::string_view name) const;
  [[nodiscard]] double number(const Row& row, std::size_t column, double max) const;
  [[noreturn]] void fail(const Row& row, std::string_view complaint) const;

 private:
  std::filesystem::path path_;
  Row header_;
  std::vector<Row> rows_;
  bool decimal_comma_ = false;  ///< Some cell can be read in no other way.
};

/// In lower case, with a hyphen for each space or underscore, so that "New York" is new-york.
std::string csv_name(std::string_view text);

}  // namespace tw::lab
