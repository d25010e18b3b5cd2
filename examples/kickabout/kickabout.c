/* Kickabout's rules, which both relays and clients run. They use only integers, so every platform agrees.
 * The setup is the match's length in seconds. The backend's commands are "roll N" and "whistle". */
#include "kickabout.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tidewater/game.h>

enum {
  kRunSpeed = 100,
  kKickSpeed = 350,
  kReach = 900,
  kHalfGoal = 3500,
  kUsualRoll = 40,
  kNumberMax = 3600
};

static int32_t within(int32_t value, int32_t limit) {
  return value < -limit ? -limit : value > limit ? limit : value;
}

/* Returns -1 unless it is a number up to kNumberMax. */
static int32_t number_in(const uint8_t* text, uint32_t size) {
  int32_t number = 0;
  for (uint32_t at = 0; at < size; ++at) {
    number = number * 10 + text[at] - '0';
    if (text[at] < '0' || text[at] > '9' || number > kNumberMax) return -1;
  }
  return size > 0 ? number : -1;
}

static void line_up(Pitch* pitch) {
  pitch->ball = pitch->ball_speed = (Point){0, 0};
  for (int i = 0; i < kPlayersMax; ++i)
    pitch->players[i].at = (Point){(pitch->players[i].team ? 1 : -1) * (2000 + 1500 * i), (i % 3 - 1) * 4000};
}

static const char* init(void* state, const tw_setup* setup) {
  Pitch* pitch = state;
  const int32_t seconds = number_in(setup->blob.data, setup->blob.size);
  if (seconds < 1) return "the setup is the match's length, from 1 to 3600 seconds";
  pitch->ticks_left = (uint32_t)seconds * kTickRate;
  pitch->roll = kUsualRoll;
  for (uint32_t i = 0; i < setup->player_count; ++i) pitch->players[i].team = setup->players[i].team != 0;
  line_up(pitch);
  return NULL;
}

static void obey(Pitch* pitch, const tw_order* order) {
  if (order->kind != TW_ORDER_COMMAND) return;
  if (order->size == 7 && memcmp(order->bytes, "whistle", 7) == 0) pitch->ticks_left = 1;
  if (order->size < 5 || memcmp(order->bytes, "roll ", 5) != 0) return;
  const int32_t roll = number_in(order->bytes + 5, order->size - 5U);
  if (roll >= 0)
    pitch->roll = roll; /* A bug, left in so that ./run has a crash to trace: 0 should be refused. */
}

static int can_reach(const Footballer* player, Point ball) {
  return abs(ball.x - player->at.x) <= kReach && abs(ball.y - player->at.y) <= kReach;
}

static void take_pad(Pitch* pitch, const tw_input* input, uint32_t tick) {
  Footballer* player = &pitch->players[input->player];
  const int was_down = player->pad.kick;
  if (input->size == sizeof(Pad)) memcpy(&player->pad, input->bytes, sizeof(Pad));
  if (!player->pad.kick || was_down || !can_reach(player, pitch->ball)) return;
  pitch->ball_speed = (Point){player->team ? -kKickSpeed : kKickSpeed, (pitch->ball.y - player->at.y) / 6};
  pitch->kicked_at = tick;
  pitch->kicker = input->player;
}

static void roll_along(int32_t* at, int32_t* speed, int32_t limit, int32_t roll) {
  *at = within(*at + *speed, limit);
  *speed = (abs(*at) == limit ? -*speed : *speed) * (roll - 1) / roll;
}

static uint32_t step(void* state, const tw_tick* tick, tw_game_event* events) {
  Pitch* pitch = state;
  if (pitch->ticks_left == 0) return 0;
  for (uint32_t i = 0; i < tick->order_count; ++i) obey(pitch, &tick->orders[i]);
  --pitch->ticks_left;
  for (uint32_t i = 0; i < tick->presence_count; ++i) {
    Footballer* player = &pitch->players[tick->presence[i].player];
    player->is_present = tick->presence[i].kind == TW_JOINED;
    player->pad = (Pad){0};
  }
  for (uint32_t i = 0; i < tick->input_count; ++i) take_pad(pitch, &tick->inputs[i], tick->number);
  for (Footballer* player = pitch->players; player < pitch->players + kPlayersMax; ++player) {
    player->at.x = within(player->at.x + within(player->pad.x, kRunSpeed), kHalfLength);
    player->at.y = within(player->at.y + within(player->pad.y, kRunSpeed), kHalfWidth);
  }
  roll_along(&pitch->ball.x, &pitch->ball_speed.x, kHalfLength, pitch->roll);
  roll_along(&pitch->ball.y, &pitch->ball_speed.y, kHalfWidth, pitch->roll);
  if (abs(pitch->ball.x) < kHalfLength || abs(pitch->ball.y) > kHalfGoal) return 0;

  const uint8_t team = pitch->ball.x < 0;
  ++pitch->goals[team];
  line_up(pitch);
  events[0] = (tw_game_event){.size = 1, .bytes = {team}};
  return 1;
}

static void view(const void* state, tw_audience audience, void* out) {
  (void)audience;
  memcpy(out, state, sizeof(Pitch));
}

static int result(const void* state, char* outcome, uint32_t* size) {
  const Pitch* pitch = state;
  if (outcome) *size = (uint32_t)sprintf(outcome, "{\"goals\": [%u, %u]}", pitch->goals[0], pitch->goals[1]);
  return pitch->ticks_left == 0;
}

/* Runs at the ball, a little to one side, and kicks it. */
static uint32_t bot(const tw_bot_turn* turn, uint8_t* input) {
  const Pitch* pitch = turn->view;
  const Footballer* self = &pitch->players[turn->player];
  const int32_t aside = (int32_t)((turn->seed + turn->input_tick / kTickRate) * 379 % kReach) - kReach / 2;
  const Pad pad = {
      (int8_t)within(pitch->ball.x - self->at.x, kRunSpeed),
      (int8_t)within(pitch->ball.y + aside - self->at.y, kRunSpeed),
      can_reach(self, pitch->ball) && !self->pad.kick && turn->input_tick > pitch->kicked_at + kTickRate / 3};
  memcpy(input, &pad, sizeof pad);
  return sizeof pad;
}

const tw_game* tw_game_entry(const char* options) {
  static const tw_game game = {.abi = TW_GAME_ABI,
                               .struct_bytes = sizeof(tw_game),
                               .name = "kickabout",
                               .players_max = kPlayersMax,
                               .tick_rate = kTickRate,
                               .state_bytes = sizeof(Pitch),
                               .view_bytes = sizeof(Pitch),
                               .view_scope = TW_SCOPE_EVERYONE,
                               .init = init,
                               .step = step,
                               .view = view,
                               .result = result,
                               .bot = bot,
                               .shares_world = 1};
  return *options ? NULL : &game;
}
