#pragma once

#include "api/context.h"
#include "game/module.h"
#include "games/skyline_brawl/brawl.h"

namespace tw::api {

inline const std::string kOperator = "operator-token";
inline const std::string kMatchmaker = "matchmaker-token";
inline const std::string kReader = "reader-token";
inline const std::string kMatch = "5f0c6d1e9a7b4c3d8e2f1a0b9c8d7e01";
inline const std::string kLobby = R"({"players": [{"name": "ada", "rtt_ms": {"paris": 12}}]})";

inline MeshFile test_mesh_file() {
  return {.token = kOperator,
          .tokens = {{"backend", Scope::kMatchmake, kMatchmaker}, {"dashboards", Scope::kRead, kReader}},
          .sites = {"paris", "london"},
          .relays = {{.id = RelayId{1}, .name = "paris-1", .site = "paris"},
                     {.id = RelayId{2}, .name = "london-1", .site = "london"}}};
}

inline Context test_context(const MeshFile& file = test_mesh_file()) {
  return {.keyring = Keyring(file),
          .mesh = file.mesh(),
          .games = {adopt_game(brawl::table()).game},
          .run = "run-1",
          .view = [view = std::make_shared<const MeshView>(std::make_shared<const Mesh>(file.mesh()),
                                                           RelayId{1})] { return view; }};
}

}  // namespace tw::api
