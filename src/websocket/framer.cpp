#include "websocket/framer.h"

#include <nettle/base64.h>
#include <nettle/sha1.h>
#include <wslay/wslay.h>

#include "base/check.h"

namespace tw::websocket {

std::string accept_key(std::string_view key) {
  const std::string text = std::string(key) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  sha1_ctx hash;
  std::array<std::uint8_t, SHA1_DIGEST_SIZE> digest{};
  sha1_init(&hash);
  sha1_update(&hash, text.size(), bytes_of(text).data());
  sha1_digest(&hash, digest.size(), digest.data());
  std::string answer(BASE64_ENCODE_RAW_LENGTH(digest.size()), '\0');
  base64_encode_raw(answer.data(), digest.size(), digest.data());
  return answer;
}

struct Framer::Callbacks {
  static Framer& of(void* framer) { return *static_cast<Framer*>(framer); }

  static ssize_t pull(wslay_event_context* context, std::uint8_t* to, std::size_t room, int, void* framer) {
    ByteView& input = of(framer).input_;
    if (input.empty()) {
      wslay_event_set_error(context, WSLAY_ERR_WOULDBLOCK);
      return -1;
    }
    const std::size_t size = std::min(room, input.size());
    copy_bytes(std::exchange(input, input.subspan(size)).first(size), to);
    return static_cast<ssize_t>(size);
  }

  static ssize_t push(wslay_event_context*, const std::uint8_t* from, std::size_t size, int, void* framer) {
    Bytes& output = of(framer).output_;
    output.insert(output.end(), from, from + size);
    return static_cast<ssize_t>(size);
  }

  static int mask(wslay_event_context*, std::uint8_t* to, std::size_t size, void* framer) {
    of(framer).masks_.fill({to, size});
    return 0;
  }

  static void take(wslay_event_context*, const wslay_event_on_msg_recv_arg* message, void* framer) {
    if (message->opcode == WSLAY_BINARY_FRAME) of(framer).take_({message->msg, message->msg_length});
  }
};

Framer::Framer(std::size_t message_bytes_max, const std::optional<Secret>& mask_seed, Taker take)
    : masks_(mask_seed.value_or(Secret{})), take_(std::move(take)) {
  const wslay_event_callbacks callbacks{.recv_callback = Callbacks::pull,
                                        .send_callback = Callbacks::push,
                                        .genmask_callback = Callbacks::mask,
                                        .on_msg_recv_callback = Callbacks::take};
  const auto start = mask_seed ? wslay_event_context_client_init : wslay_event_context_server_init;
  TW_CHECK(start(&context_, &callbacks, this) == 0);
  wslay_event_config_set_max_recv_msg_length(context_, message_bytes_max);
}

Framer::~Framer() {
  wslay_event_context_free(context_);
}

bool Framer::read(ByteView bytes) {
  // wslay may stop at the end of its own buffer, if that splits a frame's header.
  for (input_ = bytes; !input_.empty();) {
    if (wslay_event_recv(context_) != 0 || wslay_event_want_read(context_) == 0) return false;
  }
  return true;
}

void Framer::write(ByteView message) {
  const wslay_event_msg queued{WSLAY_BINARY_FRAME, message.data(), message.size()};
  wslay_event_queue_msg(context_, &queued);
}

void Framer::write_close() {
  wslay_event_queue_close(context_, WSLAY_CODE_GOING_AWAY, nullptr, 0);
}

ByteView Framer::take_output() {
  output_.clear();
  wslay_event_send(context_);
  return output_;
}

}  // namespace tw::websocket
