// Compares the snapshots of two releases. A later one also writes its new fields while they are empty.

const CHECKSUM_BYTES = 32;
const [VARINT, FIXED_64, LENGTH_DELIMITED] = [0, 1, 2];

/**
 * The fields of a Protocol Buffers message, or nothing if it is none.
 * @param {Buffer} message
 */
function fieldsOf(message) {
  let at = 0;
  function varint() {
    let value = 0;
    for (let scale = 1; at < message.length; scale *= 128) {
      value += (message[at] & 127) * scale;
      if (message[at++] < 128) return value;
    }
    return NaN;
  }
  const fields = [];
  while (at < message.length) {
    const key = varint();
    const type = key % 8;
    if (![VARINT, FIXED_64, LENGTH_DELIMITED].includes(type)) return undefined;
    const length = type === LENGTH_DELIMITED ? varint() : 8;
    const from = at;
    if (type !== VARINT) at += length;
    else if (Number.isNaN(varint())) return undefined;
    if (!(at <= message.length)) return undefined;
    fields.push({ key, isMessage: type === LENGTH_DELIMITED, value: message.subarray(from, at) });
  }
  return fields;
}

/** @param {Buffer} later @param {Buffer} earlier @returns {boolean} */
function addsOnlyEmptyFields(later, earlier) {
  if (later.equals(earlier)) return true;
  const [ours, theirs] = [fieldsOf(later), fieldsOf(earlier)];
  if (!ours || !theirs) return false;
  const known = new Set(theirs.map(({ key }) => key));
  const kept = ours.filter(
    ({ key, isMessage, value }) => known.has(key) || (isMessage ? value.length > 0 : value.some(Boolean)),
  );
  return (
    kept.length === theirs.length &&
    kept.every(
      ({ key, isMessage, value }, index) =>
        key === theirs[index].key &&
        (isMessage ? addsOnlyEmptyFields(value, theirs[index].value) : value.equals(theirs[index].value)),
    )
  );
}

/** @param {Buffer} later @param {Buffer} earlier */
export const holdSameState = (later, earlier) =>
  addsOnlyEmptyFields(later.subarray(0, -CHECKSUM_BYTES), earlier.subarray(0, -CHECKSUM_BYTES));
