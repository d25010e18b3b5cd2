#include "lab/play/person.h"

#include <cstring>

#include "lab/play/scene.h"

namespace tw::lab {
namespace {

/// A page that has said nothing for this long is hidden or closed, and its keys count as released.
constexpr Duration kControlsLife = 500ms;
/// A wait for a frame counts as a gap from this long, or if the authority changed during it.
constexpr Duration kGapMin = 150ms;

std::int64_t to_ns(Instant at) {
  return at.time_since_epoch().count();
}

}  // namespace

Person::Person(const std::string& ticket, const Scenario& scenario, const MeshFile& mesh, City home,
               const Link& link, Instant now)
    : mesh_(mesh), link_(scenario, mesh, home, link, now) {
  const tw_client_options options{.ticket = ticket.c_str(), .transport = &link_.transport()};
  tw_error error{};
  client_.reset(tw_client_open(&options, &error));
  if (!client_) throw std::runtime_error(std::string("the ticket was refused: ") + error.message);
  tw_client_info(client_.get(), &info_);
}

void Person::steer(brawl::Controls controls, Instant now) {
  controls_ = controls;
  pressed_ |= controls.buttons;
  steered_at_ = now;
}

void Person::act(Instant now) {
  link_.carry(now, client_.get());
  tw_client_update(client_.get(), to_ns(now));
  for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) {
    if (event.kind == TW_EVENT_FRAME) on(event.frame, now);
    if (event.kind == TW_EVENT_MATCH) on(event.match);
    if (event.kind == TW_EVENT_CONFIRMED) confirmed_ = event.confirmed.tick;
    if (event.kind == TW_EVENT_CLOSED) ending_ = event.closed.message;
    if (event.kind == TW_EVENT_VERDICT) on(event.verdict, now);
  }
  while (const std::uint32_t stamp = tw_client_tick_to_stamp(client_.get(), to_ns(now))) submit(stamp, now);
}

void Person::on(const tw_frame& frame, Instant now) {
  if (!arrivals_.empty()) {
    const Duration wait = now - arrivals_.back().at;
    const bool moved = frame.epoch != newest_.epoch;
    if (moved || wait >= kGapMin) {
      last_gap_ = {{"ms", to_ms(wait)}, {"new_authority", moved}};
      longest_gap_ = std::max(longest_gap_, wait);
    }
  }
  const bool corrects = frame.corrected_from != 0 && frame.corrected_from <= newest_.head;
  if (corrects) ++corrections_;
  arrivals_.push_back({now, corrects ? newest_.head - frame.corrected_from + 1 : 0});
  while (arrivals_.front().at < now - kFramesShown) arrivals_.pop_front();
  newest_ = frame;
}

void Person::on(const tw_verdict& verdict, Instant now) {
  const bool applied = verdict.fate == TW_FATE_APPLIED;
  ++(applied ? applied_inputs_ : lost_inputs_);
  if (applied && verdict.late_ticks > 0) ++late_inputs_;
  verdict_wait_ += (now - submitted_at_[verdict.seq % submitted_at_.size()] - verdict_wait_) / 16;
}

void Person::on(const tw_match_event& event) {
  brawl::Event news{};
  if (event.kind != TW_MATCH_GAME_EVENT || event.bytes.size != sizeof news) return;
  std::memcpy(&news, event.bytes.data, sizeof news);
  if (news.kind != brawl::Event::kBlasterKill && news.kind != brawl::Event::kRailKill) return;
  last_kill_ = {{"by", news.player}, {"of", news.object}, {"rail", news.kind == brawl::Event::kRailKill}};
}

void Person::submit(std::uint32_t stamp, Instant now) {
  brawl::Controls controls =
      now - steered_at_ < kControlsLife ? controls_ : brawl::Controls{.aim = controls_.aim};
  controls.buttons = (controls.buttons | std::exchange(pressed_, 0)) & 7U;
  if (tw_screen screen{}; tw_client_screen(client_.get(), to_ns(now), &screen) != 0 && stamp > screen.tick) {
    controls.screen_lag_ticks =
        std::min<std::uint32_t>(stamp - screen.tick, brawl::Controls::kScreenLagMax) & 31U;
  }
  std::array<std::uint8_t, brawl::Controls::kBytes> bytes{};
  const std::uint32_t size = controls.write(bytes.data());
  std::uint32_t seq = 0;
  if (tw_client_submit(client_.get(), to_ns(now), stamp, bytes.data(), size, TW_IF_LATE_REFUSE, &seq) ==
      TW_SUBMITTED) {
    submitted_at_[seq % submitted_at_.size()] = now;
  }
}

RelayId Person::authority() const {
  tw_client_stats stats{};
  tw_client_get_stats(client_.get(), &stats);
  return static_cast<RelayId>(stats.authority);
}

api::Json Person::scene(Instant now) {
  tw_screen screen{};
  if (tw_client_screen(client_.get(), to_ns(now), &screen) == 0) return nullptr;
  const auto* predicted =
      static_cast<const brawl::View*>(tw_client_predict(client_.get(), brawl::table().predict));
  api::Json scene = scene_json(screen, *predicted, info_);
  scene["last_kill"] = last_kill_;
  return scene;
}

api::Json Person::network(Instant now) const {
  const auto leader = std::ranges::find(mesh_.relays, authority(), &RelayEntry::id);
  api::Json frames = api::Json::array();
  for (const Arrival& arrival : arrivals_)
    frames.push_back({to_ms(now - arrival.at), arrival.corrected_ticks});
  return {{"match", info_.match},
          {"authority", leader == mesh_.relays.end() ? api::Json() : api::Json(leader->name)},
          {"epoch", newest_.epoch},
          {"head", newest_.head},
          {"confirmed", confirmed_},
          {"verdict_ms", to_ms(verdict_wait_)},
          {"corrections", corrections_},
          {"applied_inputs", applied_inputs_},
          {"late_inputs", late_inputs_},
          {"lost_inputs", lost_inputs_},
          {"last_gap", last_gap_},
          {"longest_gap_ms", to_ms(longest_gap_)},
          {"frames", std::move(frames)}};
}

}  // namespace tw::lab
