#include "cli/words.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "api/json.h"

namespace tw::cli {
namespace {

bool may_be_empty(const CLI::Option& option) {
  constexpr std::array kNames{"--name", "--setup", "--player-setup", "--options", "--cursor", "text"};
  return std::ranges::count(kNames, option.get_name()) != 0;
}

std::string refuse_empty(const std::string& word) {
  return word.empty() ? "must not be empty" : "";
}

std::string make_decimal(std::string& word) {
  std::uint64_t number = 0;
  const char* const end = word.data() + word.size();
  const auto [stop, error] = std::from_chars(word.data(), end, number);
  if (error == std::errc::result_out_of_range) return "is too large";
  if (error != std::errc{} || stop != end) return "must be a number in decimal digits";
  word = std::to_string(number);
  return "";
}

std::string refuse_other_than_utf8(const std::string& word) {
  return api::Json::parse(api::to_text(word)) == word ? "" : "must be text in UTF-8";
}

}  // namespace

void read_values_strictly(CLI::App& command) {
  for (std::vector<CLI::App*> left{&command}; !left.empty();) {
    CLI::App& next = *left.back();
    left.pop_back();
    for (CLI::Option* const option : next.get_options()) {
      const std::string type = option->get_type_name();
      if (type.starts_with("UINT") || type.starts_with("INT")) {
        option->transform(CLI::Validator(make_decimal, ""));
      } else if (option->get_expected_min() > 0 && !may_be_empty(*option)) {
        option->check(refuse_empty);
      }
    }
    std::ranges::copy(next.get_subcommands([](CLI::App*) { return true; }), std::back_inserter(left));
  }
}

CLI::Validator utf8() {
  return {refuse_other_than_utf8, ""};
}

std::vector<std::string> words_to_parse(std::span<char*> arguments) {
  std::vector<std::string> words;
  bool has_options = true;
  for (const std::string_view word : arguments.subspan(arguments.empty() ? 0 : 1)) {
    has_options = has_options && word != "--";
    // CLI11 would take the word after `--name=` for the name.
    if (has_options && word.starts_with("--") && word.find('=') == word.size() - 1) {
      words.emplace_back(word.substr(0, word.size() - 1));
      words.emplace_back();
    } else {
      words.emplace_back(word);
    }
  }
  std::ranges::reverse(words);
  return words;
}

}  // namespace tw::cli
