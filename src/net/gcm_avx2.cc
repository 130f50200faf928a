// AES-128-GCM (NIST SP 800-38D) for processors that have VAES but no AVX-512, such as AMD's Zen 3. No library
// in Debian 12 uses their wide instructions. Nothing here branches on a secret or indexes by one.
#include "net/aead.h"

#ifdef __x86_64__

#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cassert>
#include <cstring>
#include <utility>

#define WIDE_AES [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

namespace tidewave::net {
namespace {

using Block = __m128i;
using Pair = __m256i;

// Work is done a chunk at a time, which is enough to keep both the AES and the multiplier units full.
constexpr std::size_t kBlockSize = sizeof(Block);
constexpr std::size_t kPairs = 8;
constexpr std::size_t kChunkSize = kPairs * sizeof(Pair);
constexpr int kRounds = 10;
using Chunk = std::array<char, kChunkSize>;

WIDE_AES inline Block load(const char* from) {
  return _mm_loadu_si128(reinterpret_cast<const Block*>(from));
}

WIDE_AES inline void store(char* to, Block block) {
  _mm_storeu_si128(reinterpret_cast<Block*>(to), block);
}

WIDE_AES inline Pair load_pair(const char* chunk, std::size_t index) {
  return _mm256_loadu_si256(reinterpret_cast<const Pair*>(chunk) + index);
}

WIDE_AES inline Block reversal() {
  return _mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
}

WIDE_AES inline Block reversed(Block block) {
  return _mm_shuffle_epi8(block, reversal());
}

WIDE_AES inline Pair reversed(Pair pair) {
  return _mm256_shuffle_epi8(pair, _mm256_broadcastsi128_si256(reversal()));
}

class Aes128 {
 public:
  WIDE_AES explicit Aes128(const char* key) {
    keys_[0] = load(key);
    expand<1, 0x01>();
  }

  WIDE_AES Block encrypt(Block block) const {
    block ^= keys_[0];
    for (int round = 1; round < kRounds; ++round) block = _mm_aesenc_si128(block, keys_[round]);
    return _mm_aesenclast_si128(block, keys_[kRounds]);
  }

  // Counter mode over one chunk. `counters` holds the next two, reversed so that they can be added to.
  WIDE_AES void apply(Pair& counters, const char* in, char* out) const {
    Pair stream[kPairs];
#pragma GCC unroll 8
    for (Pair& pair : stream) {
      pair = reversed(counters) ^ key(0);
      counters = _mm256_add_epi32(counters, _mm256_set_epi32(0, 0, 0, 2, 0, 0, 0, 2));
    }
#pragma GCC unroll 9
    for (int round = 1; round < kRounds; ++round) {
#pragma GCC unroll 8
      for (Pair& pair : stream) pair = _mm256_aesenc_epi128(pair, key(round));
    }
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kPairs; ++i) {
      const Pair result = _mm256_aesenclast_epi128(stream[i], key(kRounds)) ^ load_pair(in, i);
      _mm256_storeu_si256(reinterpret_cast<Pair*>(out) + i, result);
    }
  }

 private:
  WIDE_AES Pair key(int round) const {
    return _mm256_broadcastsi128_si256(keys_[round]);
  }

  template <int Round, int Constant>
  WIDE_AES void expand() {
    Block key = keys_[Round - 1];
    const Block word = _mm_shuffle_epi32(_mm_aeskeygenassist_si128(key, Constant), 0xff);
    key ^= _mm_slli_si128(key, 4);
    key ^= _mm_slli_si128(key, 8);
    keys_[Round] = key ^ word;
    if constexpr (Round < kRounds) expand<Round + 1, Constant == 0x80 ? 0x1b : Constant * 2>();
  }

  Block keys_[kRounds + 1];
};

// GHASH, computed as POLYVAL over reversed blocks (RFC 8452, appendix A). Sums are kept in that form.
class Ghash {
 public:
  WIDE_AES explicit Ghash(Block key) {
    key = reversed(key);
    const Block carries = _mm_srai_epi32(_mm_shuffle_epi32(key, 0xd3), 31);
    key = _mm_slli_epi64(key, 1) ^ (carries & _mm_set_epi32(static_cast<int>(0xc2000000), 1, 0, 1));
    Block power = key;
    for (std::size_t i = 2 * kPairs; i-- > 0; power = multiply(power, key)) powers_[i] = power;
  }

  WIDE_AES Block add_block(Block sum, Block block) const {
    return multiply(sum ^ reversed(block), powers_[2 * kPairs - 1]);
  }

  // Karatsuba's three products for each block, and one reduction for them all.
  WIDE_AES Block add_chunk(Block sum, const char* chunk) const {
    Pair low{};
    Pair middle{};
    Pair high{};
#pragma GCC unroll 8
    for (std::size_t i = kPairs; i-- > 0;) {
      Pair data = reversed(load_pair(chunk, i));
      if (i == 0) data ^= _mm256_zextsi128_si256(sum);
      const Pair power = load_pair(reinterpret_cast<const char*>(powers_), i);
      const Pair halves = _mm256_unpacklo_epi64(data, power) ^ _mm256_unpackhi_epi64(data, power);
      low ^= _mm256_clmulepi64_epi128(data, power, 0x00);
      middle ^= _mm256_clmulepi64_epi128(halves, halves, 0x01);
      high ^= _mm256_clmulepi64_epi128(data, power, 0x11);
      asm("" : "+x"(low), "+x"(middle), "+x"(high));  // Or the compiler defers the sums, and spills.
    }
    return reduce(fold(low), fold(low ^ middle ^ high), fold(high));
  }

  // Leading zero blocks change no sum, so a short tail is hashed as the end of a chunk.
  WIDE_AES Block add(Block sum, std::string_view bytes) const {
    for (; bytes.size() >= kChunkSize; bytes.remove_prefix(kChunkSize)) sum = add_chunk(sum, bytes.data());
    if (bytes.empty()) return sum;
    Chunk chunk{};
    char* first = chunk.data() + (kChunkSize - bytes.size()) / kBlockSize * kBlockSize;
    std::memcpy(first, bytes.data(), bytes.size());
    store(first, load(first) ^ reversed(sum));
    return add_chunk(Block{}, chunk.data());
  }

 private:
  WIDE_AES static Block fold(Pair pair) {
    return _mm256_castsi256_si128(pair) ^ _mm256_extracti128_si256(pair, 1);
  }

  // Montgomery's reduction, 64 bits at a time.
  WIDE_AES static Block reduce(Block low, Block middle, Block high) {
    const Block polynomial = _mm_set_epi32(0, 0, static_cast<int>(0xc2000000), 0);
    middle ^= _mm_shuffle_epi32(low, 0x4e) ^ _mm_clmulepi64_si128(low, polynomial, 0x00);
    return high ^ _mm_shuffle_epi32(middle, 0x4e) ^ _mm_clmulepi64_si128(middle, polynomial, 0x00);
  }

  WIDE_AES static Block multiply(Block a, Block b) {
    return reduce(_mm_clmulepi64_si128(a, b, 0x00),
                  _mm_clmulepi64_si128(a, b, 0x01) ^ _mm_clmulepi64_si128(a, b, 0x10),
                  _mm_clmulepi64_si128(a, b, 0x11));
  }

  Block powers_[2 * kPairs];  // Of the key, highest first.
};

class Avx2Gcm final : public Aead {
 public:
  WIDE_AES explicit Avx2Gcm(std::string_view key) : aes_(key.data()), ghash_(aes_.encrypt(Block{})) {}
  ~Avx2Gcm() override {
    OPENSSL_cleanse(&aes_, sizeof aes_);
    OPENSSL_cleanse(&ghash_, sizeof ghash_);
  }

  WIDE_AES void seal(const Nonce& nonce, std::string_view header, std::span<const std::string_view> pieces,
                     char* out) override {
    Pair counters = first_counters(nonce);
    Block sum = hash_header(header);
    std::size_t done = 0;
    std::size_t hashed = 0;
    Chunk gathered{};  // For a chunk that spans pieces.
    std::size_t waiting = 0;
    for (std::string_view piece : pieces) {
      while (!piece.empty()) {
        const char* in = piece.data();
        const std::size_t taken = std::min(piece.size(), kChunkSize - waiting);
        piece.remove_prefix(taken);
        if (taken < kChunkSize) {
          std::memcpy(gathered.data() + waiting, in, taken);
          waiting = (waiting + taken) % kChunkSize;
          if (waiting != 0) break;
          in = gathered.data();
        }
        aes_.apply(counters, in, out + done);
        // A chunk behind, so that the processor can do both at once.
        if (done > 0) sum = ghash_.add_chunk(sum, out + hashed);
        hashed = std::exchange(done, done + kChunkSize);
      }
    }
    apply_to_tail(counters, gathered, waiting, out + done);
    done += waiting;
    store(out + done, tag(nonce, ghash_.add(sum, {out + hashed, done - hashed}), header.size(), done));
  }

  WIDE_AES bool open(const Nonce& nonce, std::string_view header, std::string_view sealed,
                     char* out) override {
    std::string_view content = sealed.substr(0, sealed.size() - kTagSize);
    const Block expected =
        tag(nonce, ghash_.add(hash_header(header), content), header.size(), content.size());
    if (CRYPTO_memcmp(&expected, sealed.data() + content.size(), kTagSize) != 0) return false;
    Pair counters = first_counters(nonce);
    for (; content.size() >= kChunkSize; content.remove_prefix(kChunkSize), out += kChunkSize) {
      aes_.apply(counters, content.data(), out);
    }
    Chunk tail{};
    apply_to_tail(counters, tail, content.copy(tail.data(), tail.size()), out);
    return true;
  }

 private:
  WIDE_AES static Block counter_block(const Nonce& nonce, char number) {
    std::array<char, kBlockSize> block{};
    std::memcpy(block.data(), nonce.data(), nonce.size());
    block.back() = number;
    return load(block.data());
  }

  // Counter 1 is kept for the tag.
  WIDE_AES static Pair first_counters(const Nonce& nonce) {
    return reversed(_mm256_set_m128i(counter_block(nonce, 3), counter_block(nonce, 2)));
  }

  WIDE_AES void apply_to_tail(Pair& counters, Chunk& tail, std::size_t size, char* out) const {
    aes_.apply(counters, tail.data(), tail.data());
    std::memcpy(out, tail.data(), size);
  }

  WIDE_AES Block hash_header(std::string_view header) const {
    assert(header.size() <= kBlockSize);
    std::array<char, kBlockSize> block{};
    header.copy(block.data(), block.size());
    return ghash_.add_block(Block{}, load(block.data()));
  }

  WIDE_AES Block tag(const Nonce& nonce, Block sum, long header_size, long content_size) const {
    const Block bit_counts = reversed(_mm_set_epi64x(8 * header_size, 8 * content_size));
    return reversed(ghash_.add_block(sum, bit_counts)) ^ aes_.encrypt(counter_block(nonce, 1));
  }

  Aes128 aes_;
  Ghash ghash_;
};

bool has_wide_aes() {
  unsigned unused = 0;
  unsigned features = 0;
  __get_cpuid_count(7, 0, &unused, &unused, &features, &unused);
  return __builtin_cpu_supports("avx2") && (features & bit_VAES) != 0 && (features & bit_VPCLMULQDQ) != 0;
}

}  // namespace

std::unique_ptr<Aead> Aead::make_avx2(Cipher cipher, std::string_view key) {
  static const bool usable = has_wide_aes();
  return usable && cipher == Cipher::kAes128Gcm ? std::make_unique<Avx2Gcm>(key) : nullptr;
}

}  // namespace tidewave::net

#endif
