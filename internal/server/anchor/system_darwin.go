package anchor

func isFleeting(string) bool { return false }
