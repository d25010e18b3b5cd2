#include "gateway/control_stream.h"

#include "base/wire.h"
#include "gateway/requests.h"

namespace tw::gateway {
namespace {

constexpr std::uint64_t kControlStreamType = 0;
constexpr std::uint64_t kSettingsFrame = 4;
constexpr std::uint64_t kDatagramSetting = 0x33;
constexpr std::uint64_t kWebTransportSetting = 0x2b603742;

}  // namespace

void ControlStream::take(std::int64_t stream, ByteView bytes, bool ends) {
  Writer{streams_[stream]}.raw(bytes);
  ByteView all = streams_[stream];
  if (take_varint(all) != kControlStreamType) return;
  if (std::exchange(id_, stream).value_or(stream) != stream) fault = Http3Code::kStreamCreationError;
  if (ends) fault = Http3Code::kClosedCriticalStream;
  if (!fault && !takes_datagrams) read_first_frame(all);
}

void ControlStream::read_first_frame(ByteView bytes) {
  const std::optional<std::uint64_t> type = take_varint(bytes);
  if (type && type != kSettingsFrame) return void(fault = Http3Code::kMissingSettings);
  const std::optional<std::uint64_t> size = take_varint(bytes);
  if (!type || !size || *size > bytes.size()) return;
  takes_datagrams = false;
  for (bytes = bytes.first(*size); !bytes.empty();) {
    const std::optional<std::uint64_t> name = take_varint(bytes);
    const std::optional<std::uint64_t> value = take_varint(bytes);
    if (!name || !value) return void(fault = Http3Code::kFrameError);
    if ((*name == kDatagramSetting || *name == kWebTransportSetting) && *value > 1)
      fault = Http3Code::kSettingsError;
    if (name == kDatagramSetting) takes_datagrams = *value == 1;
  }
}

}  // namespace tw::gateway
