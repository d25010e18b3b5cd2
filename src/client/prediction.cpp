#include "client/prediction.h"

namespace tw::client {

Prediction::Prediction(const LocalGame& game, const Ticket& ticket)
    : copy_(game, ticket.player_count), player_(ticket.player), view_bytes_(ticket.view_bytes) {}

void Prediction::take_input(InputSeq seq, const Input& input) {
  std::erase_if(own_, [&](const Own& own) {
    return own.stamp <= copy_.confirmed() || seq.value - own.input.seq > 2 * down::Steps::kCountMax;
  });
  own_.push_back({input.stamp, {.seq = seq.value, .player = player_, .size = input.bytes.size}});
  std::ranges::copy(input.bytes.data, own_.back().input.bytes);
}

void Prediction::find_last_inputs() {
  last_inputs_ = {};
  for (std::int64_t age = copy_.head() - copy_.confirmed(); age >= 0; --age) {
    const TickContents& known = copy_.contents(copy_.head() - age);
    for (const tw_presence& presence : known.presence) last_inputs_[presence.player].reset();
    for (const tw_input& input : known.inputs) last_inputs_[input.player] = input;
  }
}

/// A guess that is right in every field, the seq and the lateness too, need not be stepped again.
void Prediction::guess(Tick tick) {
  if (tick <= copy_.head()) {
    guessed_ = copy_.contents(tick);
  } else {
    guessed_.clear();
    for (std::optional<tw_input>& last : last_inputs_) {
      if (!last || last->player == player_) continue;
      ++last->seq;
      guessed_.add(*last);
    }
  }
  const std::optional<tw_input>& stepped = last_inputs_[player_];
  for (const auto& [stamp, input] : own_) {
    if (stamp == tick && (!stepped || input.seq > stepped->seq)) guessed_.add(input);
  }
}

bool Prediction::step_through(Tick last) {
  find_last_inputs();
  for (Tick tick = copy_.confirmed(); tick < last;) {
    guess(++tick);
    if (!copy_.states().step(tick, guessed_)) return false;
  }
  return true;
}

tw_world Prediction::show(std::optional<Moment> moment, const tw_screen& views) {
  tw_world world{.screen = views, .status = copy_.is_shared() ? TW_WORLD_FETCHING : TW_WORLD_NOT_SHARED};
  const void* corrected = shown_was_predicted_ ? views.to_view : nullptr;
  if (moment && copy_.is_current()) {
    LocalStates& states = copy_.states();
    // The picture may stand still, but never runs backwards.
    const Tick to =
        std::max(std::min(std::max(moment->tick, shown_), copy_.head() + kOpenInputsMax), states.oldest());
    const Tick from = to == moment->tick ? std::max(to - 1, states.oldest()) : to;
    const float fraction = to == shown_ ? std::max(moment->fraction, shown_fraction_) : moment->fraction;
    if (step_through(to)) {
      world = {.screen = {.tick = (fraction < 0.5F ? from : to).value,
                          .from_tick = from.value,
                          .to_tick = to.value,
                          .fraction = from < to ? fraction : 0,
                          .from_view = states.view(from).data(),
                          .to_view = states.view(to).data()},
               .state = states.state(to).data(),
               .status = TW_WORLD_PREDICTED,
               .predicted_ticks = static_cast<std::uint32_t>(std::max<std::int64_t>(to - copy_.head(), 0))};
      const bool is_held = shown_was_predicted_ && shown_ >= states.oldest() && shown_ <= to;
      corrected = states.view(is_held ? shown_ : to).data();
    } else {
      copy_.discard();
    }
  }
  std::swap(shown_view_, mistaken_view_);
  if (corrected != nullptr && !mistaken_view_.empty() &&
      std::memcmp(corrected, mistaken_view_.data(), view_bytes_) != 0) {
    world.mistaken_view = mistaken_view_.data();
    world.corrected_view = corrected;
  }
  const auto* const shown = static_cast<const std::uint8_t*>(world.screen.to_view);
  shown_view_.assign(shown, shown + view_bytes_);
  shown_ = Tick{world.screen.to_tick};
  shown_fraction_ = world.screen.from_tick < world.screen.to_tick ? world.screen.fraction : 1;
  shown_was_predicted_ = world.status == TW_WORLD_PREDICTED;
  world.steps = copy_.steps();
  world.mismatches = copy_.mismatches();
  return world;
}

}  // namespace tw::client
