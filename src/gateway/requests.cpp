#include "gateway/requests.h"

#include <http_parser.h>
#include <nghttp3/nghttp3.h>

#include <memory>

#include "protocol/tunnel.h"
#include "websocket/fields.h"

namespace tw::gateway {
namespace {

using websocket::Fields;

Request request_of(const Fields& fields, bool is_right) {
  if (!is_right || fields[":path"] != tunnel::kPath) return {Request::Kind::kOther};
  Request request{.kind = Request::Kind::kTunnel, .key = fields["sec-websocket-key"]};
  if (fields.has("origin")) request.origin = fields["origin"];
  return request;
}

/// None if the block is malformed. We allow QPACK no dynamic table, so a block stands by itself.
Fields read_qpack(ByteView block) {
  nghttp3_qpack_decoder* decoder = nullptr;
  if (nghttp3_qpack_decoder_new(&decoder, 0, 0, nghttp3_mem_default()) != 0) return {};
  const std::shared_ptr<void> decoder_owner(decoder, nghttp3_qpack_decoder_del);
  nghttp3_qpack_stream_context* stream = nullptr;
  if (nghttp3_qpack_stream_context_new(&stream, 0, nghttp3_mem_default()) != 0) return {};
  const std::shared_ptr<void> stream_owner(stream, nghttp3_qpack_stream_context_del);

  const auto release = [](nghttp3_rcbuf* buffer) {
    const nghttp3_vec bytes = nghttp3_rcbuf_get_buf(buffer);
    std::string text(text_of({bytes.base, bytes.len}));
    nghttp3_rcbuf_decref(buffer);
    return text;
  };
  for (Fields fields;;) {
    nghttp3_qpack_nv field{};
    std::uint8_t flags = 0;
    const nghttp3_ssize used =
        nghttp3_qpack_decoder_read_request(decoder, stream, &field, &flags, block.data(), block.size(), 1);
    if (used < 0) return {};
    if ((flags & NGHTTP3_QPACK_DECODE_FLAG_EMIT) == 0) return fields;
    fields.add(release(field.name), release(field.value));
    block = block.subspan(static_cast<std::size_t>(used));
  }
}

}  // namespace

Request read_upgrade(ByteView bytes) {
  struct Head {
    Fields fields;
    std::string name;
    bool complete = false;

    static Head& of(http_parser* reading) { return *static_cast<Head*>(reading->data); }
  } head;
  http_parser_settings calls{};
  calls.on_url = [](http_parser* reading, const char* text, std::size_t size) {
    http_parser_url parts{};
    if (http_parser_parse_url(text, size, 0, &parts) != 0) return 1;
    Head::of(reading).fields.add(":path", std::string_view(text, size).substr(parts.field_data[UF_PATH].off));
    return 0;
  };
  calls.on_header_field = [](http_parser* reading, const char* text, std::size_t size) {
    Head::of(reading).name.assign(text, size);
    return 0;
  };
  calls.on_header_value = [](http_parser* reading, const char* text, std::size_t size) {
    Head::of(reading).fields.add(Head::of(reading).name, {text, size});
    return 0;
  };
  calls.on_headers_complete = [](http_parser* reading) {
    Head::of(reading).complete = true;
    return 2;  // Neither a body nor another request follows.
  };
  http_parser parser{};
  http_parser_init(&parser, HTTP_REQUEST);
  parser.data = &head;
  http_parser_execute(&parser, &calls, text_of(bytes).data(), bytes.size());

  if (parser.http_errno != HPE_OK || bytes.size() > kRequestBytesMax) return {Request::Kind::kOther};
  if (!head.complete) return {};
  const Fields& fields = head.fields;
  const bool is_get = parser.method == HTTP_GET && parser.http_major == 1 && parser.http_minor >= 1;
  return request_of(fields, is_get && fields.has("host") && fields.upgrade() &&
                                fields["sec-websocket-version"] == "13" &&
                                websocket::is_key(fields["sec-websocket-key"]));
}

std::optional<std::uint64_t> take_varint(ByteView& bytes) {
  const std::size_t size = bytes.empty() ? 1 : std::size_t{1} << (bytes[0] >> 6);
  if (bytes.size() < size) return std::nullopt;
  std::uint64_t value = 0;
  for (const std::uint8_t byte : std::exchange(bytes, bytes.subspan(size)).first(size))
    value = value << 8 | byte;
  return value & ~(std::uint64_t{3} << (8 * size - 2));
}

Request read_connect(ByteView bytes) {
  constexpr std::uint64_t kHeadersFrame = 1;
  for (;;) {
    const std::optional<std::uint64_t> type = take_varint(bytes);
    const std::optional<std::uint64_t> size = take_varint(bytes);
    if (size > kRequestBytesMax) return {Request::Kind::kOther};
    if (!type || !size || *size > bytes.size()) return {};
    const ByteView frame = std::exchange(bytes, bytes.subspan(*size)).first(*size);
    if (type != kHeadersFrame) continue;
    const Fields fields = read_qpack(frame);
    return request_of(fields, fields[":method"] == "CONNECT" && fields[":protocol"] == "webtransport" &&
                                  fields[":scheme"] == "https" && !fields[":authority"].empty());
  }
}

}  // namespace tw::gateway
