// Rubble's rules, on Box2D as it comes. Options: the number of bodies. Setup: the match's length in seconds.
#include "rubble.h"

#include <box2d/box2d.h>
#include <tidewater/game.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

namespace {

constexpr int kTickRate = 60;
constexpr int kBodiesMax = 2000;
constexpr float kDriveNewtons = 120;
constexpr float kBlastMetres = 3;
constexpr std::uint32_t kChargeTicks = 2 * kTickRate;

int body_count = 500;

struct Driver {
  RubbleInput input{};
  std::uint32_t charged_at = 0;
};

/// Made by init, and never destroyed: a match's memory goes with it.
struct Match {
  b2World world{{0, 0}};
  std::vector<b2Body*> bodies;
  std::array<Driver, kRubblePlayers> drivers;
  std::uint32_t ticks_left = 0;
};

Match& match_in(const void* state) {
  return **static_cast<Match* const*>(state);
}

b2Body* add_body(Match& match, b2Vec2 place, const b2Shape& shape, float density) {
  b2BodyDef definition;
  definition.type = b2_dynamicBody;
  definition.position = place;
  definition.linearDamping = definition.angularDamping = 2.5F;
  b2Body* const body = match.bodies.emplace_back(match.world.CreateBody(&definition));
  body->CreateFixture(&shape, density);
  return body;
}

/// The bodies stand on a grid, a little out of line.
void build_yard(Match& match, std::uint64_t seed) {
  constexpr float kSpacing = 1.6F;
  const int columns = static_cast<int>(std::ceil(std::sqrt(body_count)));
  const float half = kSpacing * static_cast<float>(columns + 1) / 2;
  const std::array<b2Vec2, 4> corners{{{-half, -half}, {-half, half}, {half, half}, {half, -half}}};
  b2ChainShape fence;
  fence.CreateLoop(corners.data(), corners.size());
  const b2BodyDef ground;
  match.world.CreateBody(&ground)->CreateFixture(&fence, 0);

  b2CircleShape bulldozer;
  bulldozer.m_radius = 0.6F;
  b2PolygonShape crate;
  crate.SetAsBox(0.45F, 0.45F);
  for (int body = 0; body < body_count; ++body) {
    constexpr int kPrime = 2003;  // Scatters the bulldozers among the crates.
    const int cell = body * kPrime % body_count;
    const int row = cell / columns;
    seed = seed * 6364136223846793005 + 1442695040888963407;
    const float nudge = static_cast<float>(seed >> 56) / 1024;
    const b2Vec2 place{kSpacing * static_cast<float>(cell % columns + 1) - half + nudge,
                       kSpacing * static_cast<float>(row + 1) - half - nudge};
    body < kRubblePlayers ? add_body(match, place, bulldozer, 6) : add_body(match, place, crate, 1);
  }
}

const char* init(void* state, const tw_setup* setup) {
  const std::string text(reinterpret_cast<const char*>(setup->blob.data), setup->blob.size);
  char* end = nullptr;
  const long seconds = text.empty() ? 300 : std::strtol(text.c_str(), &end, 10);
  if (seconds < 1 || seconds > 3600 || (end != nullptr && *end != '\0'))
    return "the setup is the match's length, from 1 to 3600 seconds";
  Match& match = *(*static_cast<Match**>(state) = new Match);
  match.ticks_left = static_cast<std::uint32_t>(seconds * kTickRate);
  match.world.SetContinuousPhysics(false);
  build_yard(match, setup->seed);
  return nullptr;
}

class Blast : public b2QueryCallback {
 public:
  explicit Blast(b2Vec2 centre) : centre_(centre) {}

  bool ReportFixture(b2Fixture* fixture) override {
    b2Vec2 away = fixture->GetBody()->GetPosition() - centre_;
    const float distance = away.Normalize();
    if (distance < kBlastMetres)
      fixture->GetBody()->ApplyLinearImpulseToCenter(2 * (kBlastMetres - distance) * away, true);
    return true;
  }

 private:
  b2Vec2 centre_;
};

void drive(Match& match, Driver& driver, b2Body& body, std::uint32_t tick) {
  const b2Vec2 heading{static_cast<float>(driver.input.x), static_cast<float>(driver.input.y)};
  if (heading.LengthSquared() > 0)
    body.ApplyForceToCenter(kDriveNewtons / std::max(heading.Length(), 127.0F) * heading, true);
  if (driver.input.blast == 0 || tick < driver.charged_at) return;
  driver.charged_at = tick + kChargeTicks;
  Blast blast(body.GetPosition());
  const b2Vec2 reach{kBlastMetres, kBlastMetres};
  match.world.QueryAABB(&blast, {body.GetPosition() - reach, body.GetPosition() + reach});
}

std::uint32_t step(void* state, const tw_tick* tick, tw_game_event* /*events*/) {
  Match& match = match_in(state);
  if (match.ticks_left == 0) return 0;
  --match.ticks_left;
  for (std::uint32_t i = 0; i < tick->presence_count; ++i) match.drivers[tick->presence[i].player].input = {};
  for (std::uint32_t i = 0; i < tick->input_count; ++i) {
    const tw_input& input = tick->inputs[i];
    if (input.size == sizeof(RubbleInput))
      std::memcpy(&match.drivers[input.player].input, input.bytes, input.size);
  }
  for (int player = 0; player < kRubblePlayers; ++player)
    drive(match, match.drivers[player], *match.bodies[player], tick->number);
  match.world.Step(1.0F / kTickRate, 6, 2);
  return 0;
}

std::array<std::uint16_t, 2> scores_of(const Match& match) {
  std::array<std::uint16_t, 2> scores{};
  for (int crate = kRubblePlayers; crate < body_count; ++crate)
    ++scores[match.bodies[crate]->GetPosition().x > 0 ? 0 : 1];
  return scores;
}

void view(const void* state, tw_audience /*audience*/, void* out) {
  const Match& match = match_in(state);
  const auto scores = scores_of(match);
  auto* const heading = static_cast<RubbleView*>(out);
  *heading = {static_cast<std::uint16_t>(body_count), {scores[0], scores[1]}};
  auto* pose = reinterpret_cast<RubblePose*>(heading + 1);
  for (const b2Body* const body : match.bodies) {
    const b2Vec2 place = static_cast<float>(kRubbleUnitsPerMetre) * body->GetPosition();
    *pose++ = {static_cast<std::int16_t>(place.x), static_cast<std::int16_t>(place.y),
               static_cast<std::uint8_t>(static_cast<std::int64_t>(body->GetAngle() * 128 / b2_pi))};
  }
}

int result(const void* state, char* outcome, std::uint32_t* size) {
  const Match& match = match_in(state);
  if (outcome != nullptr) {
    const auto scores = scores_of(match);
    const std::string json =
        "{\"scores\": [" + std::to_string(scores[0]) + ", " + std::to_string(scores[1]) + "]}";
    *size = static_cast<std::uint32_t>(json.copy(outcome, json.size()));
  }
  return match.ticks_left == 0 ? 1 : 0;
}

/// Drives at one crate after another, and blasts whenever it can.
std::uint32_t bot(const tw_bot_turn* turn, std::uint8_t* out) {
  const auto* const poses =
      reinterpret_cast<const RubblePose*>(static_cast<const RubbleView*>(turn->view) + 1);
  const std::uint64_t whim = (turn->seed + turn->input_tick / kChargeTicks) * 0x9e3779b97f4a7c15 >> 32;
  const RubblePose& crate = poses[whim % static_cast<std::uint64_t>(body_count)];
  const auto steer = [](int distance) { return static_cast<std::int8_t>(std::clamp(distance, -127, 127)); };
  const RubbleInput input{steer(crate.x - poses[turn->player].x), steer(crate.y - poses[turn->player].y), 1};
  std::memcpy(out, &input, sizeof input);
  return sizeof input;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  if (*options != '\0') body_count = std::atoi(options);
  if (body_count < kRubblePlayers || body_count > kBodiesMax) return nullptr;
  static const tw_game game{
      .abi = TW_GAME_ABI,
      .struct_bytes = sizeof(tw_game),
      .name = "rubble",
      .players_max = kRubblePlayers,
      .tick_rate = kTickRate,
      .state_bytes = sizeof(void*),
      .view_bytes = static_cast<std::uint32_t>(sizeof(RubbleView) + body_count * sizeof(RubblePose)),
      .view_scope = TW_SCOPE_EVERYONE,
      .init = init,
      .step = step,
      .view = view,
      .result = result,
      .bot = bot,
      .shares_world = 1};
  return &game;
}
