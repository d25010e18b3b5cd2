// The commands of `tidewater`. Each throws std::exception, with a message for the user, if it fails.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/target.h"
#include "config/join_options.h"

namespace tw::cli {

/// Returns once the relay has drained.
void run_relay(const std::filesystem::path& mesh, const std::string& name);
void run_joined_relay(const JoinOptions& options);

struct NewMesh {
  std::filesystem::path path;
  std::vector<std::string> sites;
  unsigned threads = 1;
  unsigned first_port = 7000;
};
void new_mesh(const NewMesh& wanted);

/// Returns whether it found nothing wrong. `offline` reads files only.
[[nodiscard]] bool check_mesh(const Target& target, bool offline);

/// `request` is a file of JSON, or "-" for standard input.
void create_match(const Target& target, const std::filesystem::path& request, const std::string& creation_id);
void show_match(const Target& target, const std::string& match);
void end_match(const Target& target, const std::string& match);
void explain_match(const Target& target, const std::string& match);
void print_result(const Target& target, const std::string& match, bool wait);

void print_status(const Target& target, bool as_json);
void drain(const Target& target, bool wait, bool give_up_seats);

}  // namespace tw::cli
