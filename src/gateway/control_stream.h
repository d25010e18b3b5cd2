// The one-way streams of an HTTP/3 client, read from untrusted bytes. Only its SETTINGS matter to us.
#pragma once

#include <map>
#include <optional>

#include "base/bytes.h"

namespace tw::gateway {

/// RFC 9114, section 8.1.
enum class Http3Code : std::uint16_t {
  kNoError = 0x100,
  kStreamCreationError = 0x103,
  kClosedCriticalStream = 0x104,
  kFrameError = 0x106,
  kSettingsError = 0x109,
  kMissingSettings = 0x10a,
};

/// Flow control bounds what it keeps.
class ControlStream {
 public:
  /// Any of the one-way streams may turn out to be it.
  void take(std::int64_t stream, ByteView bytes, bool ends);

  std::optional<bool> takes_datagrams;  ///< Once the SETTINGS have come.
  std::optional<Http3Code> fault;

 private:
  void read_first_frame(ByteView bytes);

  std::map<std::int64_t, Bytes> streams_;
  std::optional<std::int64_t> id_;
};

}  // namespace tw::gateway
