#pragma once

#include <functional>
#include <string>
#include <vector>

#include "lab/wire/burst.h"
#include "net/descriptor.h"
#include "net/xdp/bpf_object.h"
#include "net/xdp/mapping.h"

namespace tw::lab {

/// Sends packets into a veth as a card would deliver them: many at once, as XDP frames. AF_XDP makes a socket
/// buffer, copies it and polls the far end for each (journal/cheap-bots.md).
class Bursts {
 public:
  /// One thread's packets, which wait for a flush. It must not outlive its Bursts.
  class Outbox {
   public:
    /// `number` is below TW_DIVERT_SHARDS_MAX, and no other outbox's.
    Outbox(Bursts& bursts, std::uint32_t number);

    [[nodiscard]] bool is_full() const;
    /// Room for a packet, unless it is full.
    ByteSpan add(std::size_t size);
    /// The far end takes no frames unless it has an XDP program. Each packet then goes to `send_otherwise`.
    void flush(const std::function<void(ByteView)>& send_otherwise);

   private:
    [[nodiscard]] std::uint64_t start_of(std::size_t packet) const {
      return packet == 0 ? 0 : ends_[packet - 1];
    }

    int tap_;
    std::uint32_t number_;
    tw_outbox& shared_;
    std::vector<std::uint64_t> ends_;
  };

  /// Throws std::system_error.
  explicit Bursts(const std::string& interface);

 private:
  net::BpfObject programs_;
  net::Mapping<tw_outbox> outboxes_;
  net::Descriptor tap_;
  net::Descriptor link_;
};

}  // namespace tw::lab
