// `tidewater match fill`, `kick`, `replace`, `reissue` and `command`, and `tidewater endings`.
#pragma once

#include <optional>

#include "cli/target.h"

namespace tw::cli {

struct OrderArguments {
  std::string order_id;  ///< Drawn at random if empty.
  std::optional<unsigned> player;
  std::optional<unsigned> team;
  std::vector<std::string> round_trips;  ///< Each is SITE=MS.
  std::string name;
  std::string text;  ///< A newcomer's setup, or a command.
};

/// `verb` is the last part of the call's path. Repeats the order until its outcome is known, or for 30 s.
void give_order(const Target& target, const std::string& match, const std::string& verb,
                const OrderArguments& order);

struct EndingsArguments {
  std::string cursor;
  std::filesystem::path cursor_file;
  bool follow = false;
};

/// Prints a line of JSON for each ending.
void print_endings(const Target& target, const EndingsArguments& wanted);

}  // namespace tw::cli
