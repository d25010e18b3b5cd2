#include "lab/fleet/columns.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <stdexcept>

namespace tw::lab::fleet {
namespace {

using nlohmann::json;
using Values = json::array_t;

constexpr const char* kMark = "columns";
constexpr std::size_t kFieldsMax = 16;
/// The step between two smaller numbers cannot overflow.
constexpr std::int64_t kNumberMax = std::int64_t{1} << 62;

bool is_number(const json& value) {
  if (value.is_number_unsigned()) return value.get<std::uint64_t>() < kNumberMax;
  return value.is_number_integer() && value > -kNumberMax && value < kNumberMax;
}

Values keys_of(const json& object) {
  Values keys;
  for (const auto& member : object.items()) keys.emplace_back(member.key());
  return keys;
}

Values each(const Values& values, const auto& part_of) {
  Values parts;
  for (const json& value : values) parts.emplace_back(part_of(value));
  return parts;
}

/// In their greatest common unit, and as steps if those have fewer digits.
json column_of_numbers(const Values& values) {
  std::vector<std::int64_t> numbers(values.begin(), values.end());
  std::int64_t unit = 0;
  for (const std::int64_t number : numbers) unit = std::gcd(unit, number);
  for (std::int64_t& number : numbers) number /= std::max<std::int64_t>(unit, 1);
  std::vector<std::int64_t> steps(numbers.size());
  std::adjacent_difference(numbers.begin(), numbers.end(), steps.begin());
  const auto bits = [](const std::vector<std::int64_t>& all) {
    std::size_t sum = 0;
    for (const std::int64_t one : all) sum += std::bit_width(static_cast<std::uint64_t>(std::abs(one)));
    return sum;
  };
  if (bits(steps) < bits(numbers)) return {{"unit", unit}, {"steps", steps}};
  return {{"unit", unit}, {"numbers", numbers}};
}

json column_of(const Values& values) {
  const auto all = [&](const auto& test) { return !values.empty() && std::ranges::all_of(values, test); };
  if (all(is_number)) return column_of_numbers(values);
  if (!all([&](const json& value) { return value.is_structured() && value.type() == values[0].type(); }))
    return {{"values", values}};

  const json& first = values[0];
  const Values keys = first.is_object() ? keys_of(first) : Values{};
  const auto is_like = [&](const json& value) {
    return value.size() == first.size() && (value.is_array() || keys_of(value) == keys);
  };
  json column;
  if (!first.empty() && first.size() <= kFieldsMax && all(is_like)) {
    for (std::size_t nth = 0; nth < first.size(); ++nth) {
      column["fields"].push_back(column_of(each(values, [&](const json& value) {
        return *std::next(value.begin(), static_cast<std::ptrdiff_t>(nth));
      })));
    }
    if (first.is_object()) column["names"] = keys;
    return column;
  }
  Values items;
  Values names;
  for (const json& value : values) {
    items.insert(items.end(), value.begin(), value.end());
    if (value.is_object()) std::ranges::move(keys_of(value), std::back_inserter(names));
  }
  column["sizes"] = column_of(each(values, [](const json& value) { return value.size(); }));
  column["items"] = column_of(items);
  if (first.is_object()) column["names"] = names;
  return column;
}

Values numbers_of(const json& column) {
  const bool as_steps = column.contains("steps");
  const auto unit = column.at("unit").get<std::uint64_t>();
  std::uint64_t number = 0;  // A damaged file may make it wrap.
  return each(column.at(as_steps ? "steps" : "numbers").get<Values>(), [&](const json& one) {
    number = (as_steps ? number : 0) + static_cast<std::uint64_t>(one.get<std::int64_t>());
    return static_cast<std::int64_t>(number * unit);
  });
}

Values values_of(const json& column) {
  if (column.contains("values")) return column.at("values").get<Values>();
  if (column.contains("unit")) return numbers_of(column);
  const bool named = column.contains("names");
  const json empty = named ? json::object() : json::array();
  const auto add = [&](json& whole, std::size_t name, json& part) {
    (named ? whole[column.at("names").at(name).get<std::string>()] : whole.emplace_back()) = std::move(part);
  };
  Values values;
  if (column.contains("fields")) {
    for (std::size_t nth = 0; nth < column.at("fields").size(); ++nth) {
      Values field = values_of(column.at("fields").at(nth));
      if (nth == 0) values.resize(field.size(), empty);
      if (field.size() != values.size()) throw std::runtime_error("its columns differ in length");
      for (std::size_t row = 0; row < field.size(); ++row) add(values[row], nth, field[row]);
    }
    return values;
  }
  Values items = values_of(column.at("items"));
  std::size_t next = 0;
  for (const json& size : values_of(column.at("sizes"))) {
    json& whole = values.emplace_back(empty);
    for (auto left = size.get<std::uint64_t>(); left > 0; --left, ++next) add(whole, next, items.at(next));
  }
  return values;
}

json with_parts(json whole, const auto& rewrite) {
  if (!whole.is_structured()) return whole;
  for (json& part : whole) part = rewrite(part);
  return whole;
}

}  // namespace

json to_columns(const json& value, std::size_t long_size) {
  if (value.size() >= long_size || value.contains(kMark)) return {{kMark, column_of(Values(1, value))}};
  return with_parts(value, [&](const json& part) { return to_columns(part, long_size); });
}

json from_columns(const json& value) {
  return value.contains(kMark) ? values_of(value.at(kMark)).at(0) : with_parts(value, from_columns);
}

}  // namespace tw::lab::fleet
