#pragma once

#include "client/socket.h"
#include "tidewater/client.h"

namespace tw::client {

/// The C face of an object that has `interface_count()`, `send(via, to, datagram)` and `receive(buffer)`.
template <class Object>
tw_transport transport_of(Object& object) {
  return {.context = &object,
          .interface_count = object.interface_count(),
          .send =
              [](void* context, uint32_t via, const tw_address* to, const uint8_t* data, uint32_t size) {
                static_cast<Object*>(context)->send(via, {std::to_array(to->ip), to->port}, {data, size});
              },
          .receive = [](void* context, uint8_t* buffer, int64_t* waited_ns) -> uint32_t {
            const auto arrival = static_cast<Object*>(context)->receive({buffer, TW_DATAGRAM_BYTES_MAX});
            if (!arrival) return 0;
            *waited_ns = arrival->waited_ns;
            if (arrival->size > 0) return arrival->size;
            // An empty datagram must not read as the end of the queue.
            buffer[0] = 0;
            return 1;
          }};
}

}  // namespace tw::client
