// Whether the game's program can read the build that its match runs.
#pragma once

#include "protocol/match_build.h"
#include "tidewater/client.h"

namespace tw::client {

class Understanding {
 public:
  /// A program that says nothing was written before its game had a second dialect.
  explicit Understanding(MatchBuild build) : build_(std::move(build)) { state(nullptr, 0, 0); }

  /// As tw_client_understand. The last word counts, until the refusal has been given.
  bool state(const char* game, std::uint32_t oldest, std::uint32_t newest);

  [[nodiscard]] tw_build build() const;
  [[nodiscard]] bool refuses() const { return !objection_.empty(); }
  /// Its message lasts as long as this does.
  [[nodiscard]] tw_closed give_refusal();

 private:
  MatchBuild build_;
  std::string objection_;
  bool is_given_ = false;
};

}  // namespace tw::client
