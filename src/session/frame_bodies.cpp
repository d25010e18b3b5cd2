#include "session/frame_bodies.h"

#include "protocol/delta.h"

namespace tw {
namespace {

constexpr std::size_t kTracedViewBytesMax = 2048;
constexpr std::uint8_t kFrameMessage = 0;
static_assert(std::is_same_v<std::variant_alternative_t<kFrameMessage, down::Message>, down::Frame>);

/// Sets a bit, and says whether it was clear.
bool claim(std::uint32_t& bits, std::uint8_t bit) {
  return (std::exchange(bits, bits | 1U << bit) >> bit & 1) == 0;
}

}  // namespace

FrameBodies::FrameBodies(const Referee& referee, const GameSetup& setup, Epoch epoch, Scratch& scratch)
    : referee_(referee),
      scratch_(scratch),
      view_bytes_(padded_view_bytes(referee.game().table().view_bytes)),
      frame_{.epoch = epoch} {
  const auto scope = static_cast<std::uint8_t>(referee.game().table().view_scope);
  for (std::size_t player = 0; player < setup.players.size(); ++player) {
    const auto index = static_cast<std::uint8_t>(scope == TW_SCOPE_PLAYER ? player
                                                 : scope == TW_SCOPE_TEAM ? setup.players[player].team
                                                                          : 0);
    const auto found =
        std::ranges::find(audiences_, index, [](const Audience& audience) { return audience.who.index; });
    audience_of_[player] = static_cast<std::uint8_t>(found - audiences_.begin());
    if (found == audiences_.end())
      audiences_.push_back({{scope, index}, Bytes(kFramesRemembered * view_bytes_)});
  }
  if (scratch_.zeros.size() < view_bytes_) scratch_.zeros.resize(view_bytes_);
}

bool FrameBodies::remembers(FrameNumber number) const {
  return number != FrameNumber{} && number <= frame_.number && frame_.number - number < kFramesRemembered;
}

std::optional<Instant> FrameBodies::sent_at(FrameNumber number) const {
  return remembers(number) ? std::optional(past_[number.value % kFramesRemembered].sent) : std::nullopt;
}

ByteSpan FrameBodies::view(std::uint8_t audience, FrameNumber number) {
  return ByteSpan{audiences_[audience].views}.subspan(view_offset(number), view_bytes_);
}

void FrameBodies::trace(Footprint& footprint) const {
  footprint.add_elements(audiences_);
  if (view_bytes_ * audiences_.size() > kTracedViewBytesMax) return;
  for (const Audience& audience : audiences_) {
    for (std::uint32_t ages = ages_used_; ages != 0; ages &= ages - 1) {
      footprint.add(&audience.views[view_offset(frame_.number + 1 - std::countr_zero(ages))], view_bytes_);
    }
  }
}

void FrameBodies::begin(Tick head, std::optional<Tick> corrected_from, bool one_path, Instant now) {
  TW_CHECK(head >= frame_.head);
  const Tick corrected = corrected_from.value_or(frame_.head + 1);
  for (FrameNumber number = frame_.number; remembers(number) && past(number).head >= corrected;
       number = number - 1) {
    past(number).corrected = true;
  }
  const Gate::Mark& committed = referee_.gate().committed();
  frame_.corrected_ticks = static_cast<std::uint8_t>(std::max<std::int64_t>(0, frame_.head + 1 - corrected));
  ++frame_.number;
  frame_.head = head;
  frame_.one_path = one_path;
  frame_.confirmed = committed.sealed;
  frame_.final = committed.concluded;
  past(frame_.number) = {.head = head, .sent = now};

  reference_ = frame_.number;
  while (past(reference_).head > frame_.confirmed && remembers(reference_ - 1)) reference_ = reference_ - 1;
  // Early in an epoch every confirmed tick would lean on its first frame, and be lost with it.
  if (past(reference_).head > frame_.confirmed) reference_ = frame_.number;
  body_count_ = 0;
  head_viewed_ = confirmed_viewed_ = 0;
  ages_used_ = 1;
}

std::optional<ByteView> FrameBodies::body(PlayerIndex player, FrameNumber acked, FrameNumber unbroken_from,
                                          std::uint8_t stride) {
  // Where frames are few, a confirmed view that leaned on a lost one would be a long time in coming again.
  const bool may_hold_reference = stride == 1 ? reference_ >= unbroken_from : reference_ == acked;
  const Shape shape{
      .audience = audience_of_[player],
      .baseline_age = static_cast<std::uint8_t>(remembers(acked) ? frame_.number - acked : 0),
      .reference_age = static_cast<std::uint8_t>(may_hold_reference ? frame_.number - reference_ : 0),
      .stride = stride};
  for (const Scratch::Body& made : std::span(scratch_.bodies).first(body_count_)) {
    if (made.shape == shape) return made.bytes;
  }
  Scratch::Body& made = scratch_.bodies[body_count_++];
  made.shape = shape;
  return encode_body(made) ? std::optional<ByteView>(made.bytes) : std::nullopt;
}

bool FrameBodies::encode_body(Scratch::Body& made) {
  const Shape& shape = made.shape;
  const Game& game = referee_.game();
  const tw_audience who = audiences_[shape.audience].who;
  const ByteSpan head_view = view(shape.audience, frame_.number);
  if (claim(head_viewed_, shape.audience) && !game.view(referee_.state(frame_.head), who, head_view))
    return false;

  ages_used_ |= 1U << shape.baseline_age;
  down::FrameBody body = frame_;
  body.stride = shape.stride;
  body.baseline_age = shape.baseline_age;
  body.reference_age = shape.reference_age;
  const ByteView baseline = shape.baseline_age == 0
                                ? ByteView{scratch_.zeros}.first(view_bytes_)
                                : view(shape.audience, frame_.number - shape.baseline_age);
  body.head_delta = write_delta(baseline, head_view, scratch_.head_delta);

  // Usually the confirmed tick was an earlier frame's head and has not changed, and costs no bytes at all.
  const FrameNumber reference = frame_.number - shape.reference_age;
  if (past(reference).head != frame_.confirmed || past(reference).corrected) {
    ages_used_ |= 1U << shape.reference_age;
    Bytes& confirmed = scratch_.confirmed_views[shape.audience];
    if (claim(confirmed_viewed_, shape.audience)) {
      confirmed.resize(view_bytes_);
      if (!game.view(referee_.state(frame_.confirmed), who, confirmed)) return false;
    }
    body.confirmed_delta = write_delta(view(shape.audience, reference), confirmed, scratch_.confirmed_delta);
  }
  made.bytes = made.encoder(kFrameMessage, body);
  return true;
}

}  // namespace tw
