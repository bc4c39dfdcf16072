# what-no-transfer-can-see
