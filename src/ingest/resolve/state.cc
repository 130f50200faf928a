#include "ingest/resolve/state.h"

#include "base/codec.h"

namespace tidewave::ingest {

// 0.3.0 stored at most one element, which held two times and is of no use now. An element of the map holds a
// number and a message.
void read_field(protozero::pbf_reader& in, std::map<std::uint32_t, RefusedPlaylist>& refused) {
  const protozero::pbf_reader elements(codec::detail::read_bytes(in));
  if (protozero::pbf_reader first = elements; first.next(1)) {
    protozero::pbf_reader fields(codec::detail::read_bytes(first));
    if (fields.next(2) && fields.wire_type() == protozero::pbf_wire_type::varint) return refused.clear();
  }
  codec::detail::read_message(elements, refused);
}

}  // namespace tidewave::ingest
