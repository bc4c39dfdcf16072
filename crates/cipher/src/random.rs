//! Randomness that no copy of this process's memory predicts.

/// 64 bits from the processor's generator, which a snapshot does not hold. That takes about 35 ns.
///
/// `None` if the processor has none, or it is failing.
#[inline]
pub fn from_the_processor() -> Option<u64> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("rdrand") {
        let mut word = 0;
        // SAFETY: the processor has the instruction.
        let succeeded = unsafe { std::arch::x86_64::_rdrand64_step(&mut word) } == 1;
        // After a suspend, some of AMD's processors give all ones and report success.
        return Some(word).filter(|&word| succeeded && word != u64::MAX);
    }
    None
}
