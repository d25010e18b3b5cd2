#include "control/builds/build_fetch.h"

namespace tw::control {
namespace {

/// A part that comes adds this to the window, and one that is lost takes a whole part away. So a full link
/// shrinks it, and a few percent of random loss do not.
constexpr double kWindowGain = 1.0 / 16;

}  // namespace

std::optional<ReadBuild> BuildFetch::next_read(Instant now, Duration patience) {
  std::optional<std::uint32_t> part;
  double in_flight = 0;
  for (auto& [asked, at] : asked_at_) {
    if (at > now - patience) {
      ++in_flight;
      continue;
    }
    part = part.value_or(asked);
    if (std::exchange(at, kLongAgo) == kLongAgo) continue;
    window_ = std::max(window_ - 1, kWindowMin);
    ++losses_in_a_row_;
  }
  if (in_flight >= window_ || (!part && next_ == parts_)) return std::nullopt;
  if (!part) part = next_++;
  asked_at_[*part] = now;
  return ReadBuild{version(), *part};
}

void BuildFetch::take(const BuildPart& part) {
  if (part.version != version() || !asked_at_.contains(part.part)) return;
  if (part.part == 0) {
    parts_ = static_cast<std::uint32_t>((part.total() - 1) / BuildPart::kBytesMax + 1);
    build_.options.resize(part.options_bytes);
    build_.image.reserve(image_bytes_ = part.image_bytes);
  }
  if (part.options_bytes != build_.options.size() || part.image_bytes != image_bytes_) return;
  const std::size_t end = part.offset() + part.size();
  if (end > part.options_bytes + build_.image.size()) build_.image.resize(end - part.options_bytes);
  for (std::size_t at = part.offset(); at < end; ++at) {
    const std::uint8_t byte = part.bytes[at - part.offset()];
    if (at < part.options_bytes) {
      build_.options[at] = static_cast<char>(byte);
    } else {
      build_.image[at - part.options_bytes] = byte;
    }
  }
  asked_at_.erase(part.part);
  window_ = std::min(window_ + kWindowGain, kWindowMax);
  losses_in_a_row_ = 0;
}

}  // namespace tw::control
