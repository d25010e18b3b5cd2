#include "lab/bots/uplink_tap.h"

#include "base/prefetch.h"
#include "protocol/input_run.h"
#include "protocol/unlinked.h"

namespace tw::lab {
namespace {

std::optional<UplinkTap::Run> run_in(ByteView payload) {
  const std::optional<up::Message> message = decode<up::Message>(payload);
  const auto* const inputs = message ? std::get_if<up::Inputs>(&*message) : nullptr;
  std::optional<UplinkTap::Run> run;
  if (inputs == nullptr) return run;
  for_each_input(*inputs, [&](InputSeq seq, const Input& /*input*/) {
    run = {run ? run->first : seq, seq};
    return true;
  });
  return run;
}

}  // namespace

void UplinkTap::came_down(ByteView datagram) {
  if (Reader(datagram).read<DatagramType>() != DatagramType::kWelcome) return;
  std::erase_if(unanswered_, [&](const Hello& hello) {
    const std::optional<Welcome> welcome = read_welcome(datagram, hello, player_key_);
    if (welcome) links_.push_back({welcome->handle, CipherKey(up_key(player_key_, hello, *welcome))});
    return welcome.has_value();
  });
}

std::optional<UplinkTap::Run> UplinkTap::goes_up(ByteView datagram) {
  const std::optional<UpHeader> header = UpHeader::peek(datagram);
  if (!header) {
    if (const std::optional<Bytes> payload = open_unlinked(datagram, player_key_)) return run_in(*payload);
    if (const std::optional<Hello> hello = peek_hello(datagram)) {
      std::erase_if(unanswered_, [&](const Hello& earlier) { return earlier.tag == hello->tag; });
      unanswered_.push_back(*hello);
    }
    return std::nullopt;
  }
  std::array<std::uint8_t, kDatagramBytesMax> buffer;  // NOLINT(*-member-init)
  const ByteSpan opened = ByteSpan{buffer}.first(datagram.size());
  for (auto link = links_.begin(); link != links_.end(); ++link) {
    if (link->handle != header->link) continue;
    copy_bytes(datagram, opened.data());
    if (!link->key.open(header->number, opened, UpHeader::kBytes)) continue;
    std::rotate(links_.begin(), link, link + 1);
    return run_in(opened.first(opened.size() - kTagBytes).subspan(UpHeader::kBytes));
  }
  return std::nullopt;
}

std::optional<Bytes> UplinkTap::hide_frames(ByteView datagram, std::int64_t count) const {
  const std::optional<UpHeader> header = UpHeader::peek(datagram);
  Bytes opened(datagram.begin(), datagram.end());
  if (!header || links_.empty() || !links_.front().key.open(header->number, opened, UpHeader::kBytes))
    return std::nullopt;
  std::optional<up::Message> message =
      decode<up::Message>(ByteView{opened}.first(opened.size() - kTagBytes).subspan(UpHeader::kBytes));
  auto* const inputs = message ? std::get_if<up::Inputs>(&*message) : nullptr;
  if (inputs == nullptr || inputs->frame.value <= count) return std::nullopt;
  inputs->frame = inputs->frame - count;
  ByteView clear = datagram.first(UpHeader::kBytes);
  Bytes forged = encode(Rest{clear}, *message);
  forged.resize(forged.size() + kTagBytes);
  links_.front().key.seal(header->number, forged, UpHeader::kBytes);
  return forged;
}

void UplinkTap::prefetch() const {
  if (links_.empty()) return;
  for (const ByteView part : links_.front().key.hot_parts_after(links_.data())) prefetch_elements(part);
}

}  // namespace tw::lab
