// The body of POST /v1/matches.
#pragma once

#include <set>

#include "api/context.h"
#include "control/admission/entries.h"
#include "control/requests.h"

namespace tw::api {

struct Creation {
  request::Create request;           ///< It names its game by version, and has a seed.
  std::shared_ptr<const Game> game;  ///< May be null if the request can only be a repeat.
  std::set<std::string> ignored_sites;
  std::vector<std::optional<control::EntryWish>> entries;  ///< For each player.
  std::vector<std::vector<std::string>> near{};            ///< Each player's sites, the nearest first.
};

/// Throws BadRequest. `entropy` makes the seed if the body has none.
Creation read_creation(std::string_view body, const Context& context, std::uint64_t entropy,
                       const Bearer& bearer = {});

}  // namespace tw::api
