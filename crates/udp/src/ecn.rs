//! The two ECN bits, and the IP header's byte that holds them with the DSCP.

/// Explicit congestion notification (RFC 3168).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ecn {
    /// The sender does not react to marks.
    #[default]
    NotEct = 0b00,
    /// The sender reacts to marks, in the manner of L4S.
    Ect1 = 0b01,
    /// The sender reacts to marks.
    Ect0 = 0b10,
    /// A queue on the path has marked the packet.
    Ce = 0b11,
}

impl Ecn {
    /// The ECN bits of a traffic class byte.
    pub fn of_traffic_class(class: u8) -> Self {
        [Self::NotEct, Self::Ect1, Self::Ect0, Self::Ce][usize::from(class & 0b11)]
    }

    /// The traffic class byte with these ECN bits and `dscp`.
    pub fn traffic_class(self, dscp: u8) -> u8 {
        dscp << 2 | self as u8
    }
}
